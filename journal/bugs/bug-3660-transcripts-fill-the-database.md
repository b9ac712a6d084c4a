# Bug 3660: transcripts fill the billing database

**Area.** biller

**Showed.** `big-bill` filled a disk of 24 GB within five minutes, twice, and PostgreSQL stopped. Table `pages` grew by about 70 MB a second.

**Cause.** With short windows every event goes into the transcript, which is kept until the state is saved again. With a standby that can be five minutes. A restart would also have to bill all of it.

**A wrong guess.** That PostgreSQL reclaimed deleted pages too slowly. With its vacuum at full speed the table grew as before, and 19.7 of its 21.8 GB were live. That setting was taken out again.

**Why it stayed open.** The state should be saved once the transcript is a few times its size. But a save still delays a close at this size, so the two must be mended together. Whether the table levels off after five minutes was not seen.
