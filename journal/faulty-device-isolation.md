# Isolating faulty devices

This inference, which commit f86b687 has with its example, is replaced by [validated uploads](validated-uploads.md) and their
recorded refusals. It failed in two trials. A device that was correct in one round and faulty in the next was cleared, and a new honest
member was revoked instead. With 100 faulty devices among 11,000, all 230 rounds aborted and nobody was isolated.

## Problem

A device whose update contradicts its commitment aborts each round that it joins, and the sum does not say who it was. Every
outcome publishes its member list, so this is group testing: an aborted round has a faulty member, and a published round has none.

## Options

| Ranking | Rule |
|---|---|
| Intersection | The devices in every aborted round. It is empty as soon as two faulty devices abort different rounds, so it was not measured. |
| Elimination | Clear the members of published rounds, and name a device once it is the only one left in some abort. |
| Abort count | Clear likewise, and rank the rest by the aborts that they joined. |
| Belief propagation | Clear likewise, and rank by the odds of being faulty. An abort that a strong suspect explains counts for little against its other members. |

## Measurement

`cargo run --release -p onesum-client --example isolate_faulty_devices`: 3 million devices, uniformly random cohorts of 28,000,
21 seeded trials. Each figure is the median (least to greatest) first round, in steps of 10, at which the faulty devices
score strictly above all others. Nobody is revoked meanwhile. The figures do not depend on hardware; the run takes 29 CPU-minutes.

| Faulty devices | Belief propagation | Of which aborted | Abort count | Elimination |
|---|---|---|---|---|
| 1 | 270 (100 to 720) | 3 (2 to 4) | 270 (100 to 720) | 1,010 (930 to 1,130) |
| 2 | 380 (240 to 720) | 8 (6 to 15) | 510 (250 to 930) | 1,040 (970 to 1,170) |
| 5 | 530 (360 to 780) | 25 (20 to 45) | 760 (520 to 1,020) | 1,100 (1,030 to 1,170) |
| 20 | 760 (580 to 1,100) | 126 (113 to 192) | 1,380 (1,100 to 1,630) | 1,320 (1,230 to 1,420) |

A device joins one round in 107, so the time goes to waiting for it: one faulty device costs three aborted rounds over 13.5 hours
of 180 s rounds. Faulty devices that join *every* round, which a task without cohort selection permits, lead the ranking after
4 rounds (3 to 5) for 1, 2, 5 or 20 of them. Elimination never ends there, since no round is published.

## Choice

`onesum suspects` ranks by belief propagation, and marks the devices that elimination has isolated. For 20 devices that takes
55% of the rounds that counting does.

## Limits

- The table uses the ground truth to say when the ranking is right. An operator sees only the gap in log odds, which are approximate.
- The search needs the member lists of hundreds of rounds, so they must still be retained. The default of 480
  rounds is usually enough for one or two devices; raise `retained_rounds` for more.
- A device that is faulty only at times is cleared by its good rounds, and an innocent member may then be the last one left.
  `--ignore-published` turns clearing off.
- Real cohorts are not uniform: devices in one time zone meet more often, which slows separation. This was not measured.
