# Bug 1067: a restored state forgot rows that Kafka had refused

**Showed.** Kafka's place named the state that kept the refused rows. An older copy has the same name, so delivery went on, and those rows were neither sent nor listed.

**Fix.** The place also has the number of the last kept row. A state that has not reached that number stops the delivery.

**Test.** `TestRefusedRowsAreNotForgottenWhenTheirStateIsRestored`.
