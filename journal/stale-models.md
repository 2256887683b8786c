# Training on stale models

## Problem

A phone that trains for five minutes in 180 s rounds needs its model two rounds before it uploads. The next-word example's first run with that
lead stopped improving at a loss of 5.2 after seven rounds, and had risen to 5.6 by the thirteenth. Its server used Adam with a momentum of 0.8.

## Measurements

The example's model and text without a cluster: 16 devices a round, a `clip_norm` of 0.05, one seed, and the noise of 1,060 members added to the mean.
A *lead* of L puts round N's result into the model of round N + L. Cells are the held-out loss after 12 and 24 rounds.

| Server learning rate; momentum | Lead 1 | Lead 2 | Lead 3 | Lead 3, `noise_multiplier` 3.5 |
|---|---|---|---|---|
| 0.03; 0.8 | 4.53; 4.23 | 5.44; 4.66 | 5.66; 5.34 | 4.88; 5.40 |
| 0.015; 0.5 | 4.61; 4.34 | 4.78; 4.45 | 5.07; 4.70 | 5.59; 4.86 |
| **0.015; 0** | 4.65; 4.36 | 4.80; 4.44 | 5.03; 4.53 | 5.05; 4.82 |
| 0.008; 0.5 | 4.78; 4.62 | 4.97; 4.61 | 5.25; 4.75 | 6.57; 4.86 |

## Decision

A stale change already acts like momentum, so the example has none. It keeps the lead of 3, which five minutes of training need. With its best
optimizer, that lead ends 0.3 nats behind a lead of 1 after as many rounds, but a lead of 1 makes each round 8 minutes long instead of 3.
