# The rollback of an enclave upgrade installed the new binary

**Found by.** A model-run test of the operator's commands.

**How it showed.** An activation with one replica down left the new binary in every host's update. After the documented rollback, those updates installed it.

**Cause.** An activation wrote no file for a replica that already ran its binary, and so kept the earlier one.

**Fix.** An activation and a retirement both overwrite an undelivered binary.

**Cost.** That update restarts the replica once.

**Test.** `test_an_undelivered_activation_is_withdrawn`.
