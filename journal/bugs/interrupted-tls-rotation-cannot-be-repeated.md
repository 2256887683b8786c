# An interrupted TLS rotation on one host could not be repeated

**Found by.** A model-run test of keys and upgrades.

**How it showed.** After a kill between `client.pem` and `client.key`, every command that used the pair failed with `KeyMismatch`.

**Cause.** A certificate and its key were replaced by two renames.

**Fix.** The `.key` file has its chain too, and is replaced first, also by `apply-update`. A node uses that chain if the `.pem` file does not match, and etcd always gets it. One file under one name would have needed a conversion of every host's configs, and broken the manual's commands that name both files.

**Cost.** None. Earlier files stay valid, and get the chain when they are next reissued.

**Test.** `test_a_killed_command_can_be_repeated[rotate-tls-authority]`.
