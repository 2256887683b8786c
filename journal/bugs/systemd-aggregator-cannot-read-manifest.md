# With umask 027, no aggregator started under systemd

**Found by.** A model-run test of the systemd steps.

**Symptom.** Each aggregator exited with "cannot read ../nodes.toml: Permission denied".

**Cause.** The mode of a new file was subject to the umask, and `tmpfiles.conf` no longer covered the manifest.

**Fix.** Every file of a deployment gets its mode by `fchmod`, which also covers a manifest that `add-aggregator` replaces. `tmpfiles.conf` sets it too, for existing deployments and for copies to a host.

**Test.** `reproductions/deploy/systemd-aggregator-cannot-read-manifest.py`.

**Cost.** None.
