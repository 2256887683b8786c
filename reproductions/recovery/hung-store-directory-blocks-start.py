"""Aggregators start although `stat` never returns on one store's directory."""

from faulty_mount import run_restart_test

run_restart_test(is_hung=True)
