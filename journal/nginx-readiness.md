# Readiness checks in nginx

## Problem

A device's uploads hash to one aggregator, and it changes its `Onesum-Route` only after `overloaded`. So the load balancer must take
an unready aggregator out. The free nginx has no periodic health checks; it only counts the failures of the requests that it forwards.

## Options

Each run had three aggregators, of which one was cut off by routes, and 9 or 12 devices with 14 MB uploads. These are single runs of a debug
build on a loaded host.

| Option | Cut off from the stores | Cut off from every other node |
|---|---|---|
| Count an upload's 503 as a failure | Not run: `overloaded` is a 503 too, so load would remove working aggregators | |
| Count only a receipt lookup's 503 | 2 of 9 devices gave up after 40 s | 9 of 9 saved, within 10 s |
| Send `HEAD /readyz` before each upload and lookup, with the same hash key | 12 of 12 saved, within 4 s | Not run |

I expected a lookup to fail at any unready aggregator. But one that lacks only its stores still knows the members, and answers `no_receipt`.

## Decision

The last option, through `auth_request`. It costs one small request for each upload and lookup, which was not measured under load.
