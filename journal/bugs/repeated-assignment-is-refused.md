# A repeated model assignment was refused although it had taken effect

The simulation found it in two seeds of 2,000, and its check was relaxed. A model's reading of the journal listed it as a bug.

**How it showed.** The reply to an assignment was lost, the round got its outcome, and the trainer's retry got `round_closed`. The outcome certified that very model.

**Cause.** The outcome deletes the round's model from the ledger, and the missing record was read as a round without a model.

**Fix.** For a finished round the node compares the model with the certificate. If the stores cannot be read, the answer is `unavailable`. Another model still gets
`round_closed`, as does a round whose certificate is lost or that is in a gap.

**Tests.** `an_assignment_that_took_effect_can_be_repeated_after_its_outcome` fails without the fix. The simulation again reports `round_closed` for a certified model.
An older test asserted the wrong answer, and now asserts it for another model.

**Cost.** One read of a certificate, which is usually cached.
