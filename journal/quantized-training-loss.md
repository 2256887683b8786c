# The loss of training on quantized updates

**Question.** A model of 2,000,000 floats gets a `level` of 3 by default, so that its upload has 6.4 MB. Does training still end within 0.5% of the loss of exact means?

**Method.** The next-word example with 1,999,818 parameters, 20 rounds, no noise, a lead of one round, and RMSProp on the server. Both sides get the same examples and clipping.
`examples/next-word/baseline.py` runs one side in `onesum.Simulation`, whose sums are those of the service. Each row is one run.

| Members | Held-out loss | With exact means | Excess at the end | Range over the 20 rounds |
|--:|--:|--:|--:|--:|
| 100 | 5.7613 | 5.7364 | 0.43% | -0.07% to 1.11% |
| 400 | 5.6345 | 5.6341 | 0.01% | -0.62% to 0.76% |

Through a local cluster with 1,120 members, the excess was 0.01%, 0.12%, 0.18% and 0.15% in rounds 1 to 4. That run was stopped there, because the machine was overloaded.

**Answer.** Yes, with fewer members than any real round has. Single rounds differ by more than 0.5% in either direction, so the 0.01% is partly luck.

RMSProp is a hard case: it divides by each coordinate's own size, and so gives a full step to the rounding error of a word that no member has used. Twenty rounds say nothing about the last
percent of a converged model. A larger `value_bits` halves the error for each 0.25 MB.
