# The full load and the scale target through the loss of a zone

## Questions

One host of 32 cores holds neither load together with its generator, and has no zones or distance. Two questions need separate machines.

- **A.** Does the full load survive a destroyed zone? That is 40,000 phones x 2,000,000 values, six replicas in three zones, a region 125 ms away, and every phone downloading the model and checking the result.
  It carries 3 GB/s, and one of the available machines takes about 200 MB/s, so 16 aggregators must survive the loss.
- **B.** Does one deployment serve 400,000 phones every 180 s in 50 tasks, through the same loss? At which dimensions, and what breaks first?
