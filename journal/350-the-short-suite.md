# The short suite

The whole suite takes over 20 minutes on two cores, and almost no test looked at `-short`. A newcomer had a hand-picked list of packages.

`testkit.Slow` skips a test under `-short`, and `testkit.Seeds` gives a twentieth of the seeds, rounded up so that no loop is empty. Without `-short` both change nothing.

- **Rigs first.** The labs of the process tests, the real cells of `internal/store`, PostgreSQL, Garage, Python, and the rigs that fill a disk or a list call `Slow`. Two packages no longer build the binary in `TestMain`.
- **Then single tests**, of over a second in `go test -json`. A test whose time was in a loop over seeds got `Seeds` instead.

Times on a shared machine misled: a test of 0.6 s of CPU took 18 s. Running each test alone under a limit of CPU time found the slow ones far sooner than a whole run did.

On two cores of a shared machine the short suite took 84 s, with its packages compiled and `-count=1`. That is one run. Linking and vetting 86 test programs is a large part of it.

The audit and `billingtest` call `testing.Short` themselves, since neither may import `testkit`.

By release 0.4 there were over 120 test programs, and the suite took 187 CPU-seconds on a busy machine. About 80 of those went to linking. So 38 more tests call `Slow`, and it took 157.
