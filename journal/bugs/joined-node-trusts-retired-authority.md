# A joined aggregator kept trusting the retired TLS authority

**Found by.** A model-run test of keys and upgrades.

**How it showed.** With a token from between a rotation's steps, the node sent that token to a server of the retired authority.

**Cause.** A token had the authorities and revocations of its creation, and the node used only those.

**Fix.** The node trusts only the root that issued its token, which cross certificates link to every later one. Each reply has the policy's revoked certificates, which the node stores until it gets another token.

**Cost.** The join reply has version 2. A node's first request knows only its token's revocations.

**Test.** `test_a_token_from_during_a_rotation_reaches_no_retired_authority` and `test_a_joined_node_follows_the_revocations_after_its_token`.
