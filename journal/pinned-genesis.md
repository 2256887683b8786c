# Pinning the genesis

## Problem

The directories of separate hosts must be copied once, so their permits are valid in any copy for seven days. A second installation from such a copy signed its own genesis
with the same round numbers. A device that had seen the first refused it, but a new device could not tell the two apart.

## Options

| Option | Verdict |
|---|---|
| `init` pins the link | It cannot: the link has the ballot keys, which the replicas draw at their first start. Whatever `init` writes is in both copies |
| The owners sign the genesis only after the first start | The first start then needs the offline owner keys, and a restored authority signs again |
| **The trust file names the genesis link after the first start** | It needs only the public API. `enroll` attempts it, and no device is enrolled without it |

I first let `enroll` succeed with a warning before the first start, because release 0.4.0 allowed that order. In that order nothing after the first start
reaches the authority, so no design can protect it. `enroll` now fails instead.

## What replaces a pinned genesis

A pin that accepts only one link would lock out every device if the first installation is lost without any state. The pin therefore counts as a chain that
each device holds from the start: a chain with a higher `recovery_count` replaces it. That needs two owners and new permits, as any recovery does.
Servers and commands ignore the pin, so that `onesum recover` can read a second installation's ledger.

A repeated genesis had no nonce, so two copies that both repeated it got one cluster id. It now has one.

## A file that is shipped too early

An enrolment server cannot see which trust file an app has, so an app with the unpinned file got credentials and accepted either installation. The request could have named the pin,
but that changes a wire format, and the server has no pin to compare. `init` now writes a pin of zeros, which no link has. The early file accepts nothing, and its error names the command.
