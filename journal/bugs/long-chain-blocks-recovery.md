# `onesum recover` failed at 70% of the chain's limit

**Found by.** A model-run test of the replicas' limits. A reading of the code then found the second place.

**How it showed.** With 64 tasks and 120 links, each recovery failed with "1512833 bytes exceed the limit of 1400000".

**Cause.** Two transactions held the chain twice. The link record had it beside a recovery's request, whose base state has it too. The start of the new epoch wrote it beside the evidence of the halt, which also has a chain.

**Fix.** The link record omits each link of the request that its chain has, and lists the omitted indexes. The new epoch drops the evidence's links if its own chain has them.

**Cost.** `LinkRecord` has version 3, whose reader decodes version 2. Evidence from a forked copy keeps its chain, so a recovery from such a fork still needs a chain under 700 kB.

**Test.** That of [chain-cap-halts-log](chain-cap-halts-log.md), which recovers from a halt until the chain is full.
