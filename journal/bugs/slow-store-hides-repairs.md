# A slow store hid the stored repairs, so a joined replica stayed without its seeds

**Found by.** A failure of the two tests of replaced replica disks in the aggregator's `tests/delayed_nodes.rs`, on a loaded machine. A model then reproduced it with six copies of the test on one core.

**How it showed.** After the third replica had lost its disk, its repair advanced by one batch every 8 s, with "no two other replicas forwarded them". The test gave up after 180 s. An earlier reading had taken such timeouts for mere slowness.

**Cause.** A listing of the checkpoint stores returned after its first answer if the other stores had recently been slow. With two copies on three stores, it then lacked a third of the blobs. So the two replicas that had joined earlier seemed to lack the forwarded envelopes of about 30% of the members.

**Fix.** A listing waits while the stores that have not answered could hold every copy of a blob. It still does not wait for one lost zone. The envelopes of rounds from earlier releases use the same listing.

**Cost.** While two zones are slow, a listing waits for the faster one.

**Test.** `a_listing_waits_for_a_slow_holder_but_not_for_a_lost_zone` in `onesum-storage`.
