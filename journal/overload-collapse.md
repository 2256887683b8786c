# Ending the collapse under overload

## Problem

After two of four replicas paused for 15 s, three aggregators on one core fell from 255 uploads a second to 1, and stayed there. They accepted 2,300 to 2,900 connections a second,
and their HTTP threads took 78% of the core. With 40 tasks on saturated replicas, a verdict's p99 was 20 s.

## Choice

All tasks of a node share one admission window, and TLS handshakes wait in a queue that serves the newest first. [The specification](../spec/aggregator.md#admission) has the rules.
