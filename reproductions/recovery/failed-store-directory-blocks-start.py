"""Aggregators start although `stat` fails on one store's directory."""

from faulty_mount import run_restart_test

run_restart_test(is_hung=False)
