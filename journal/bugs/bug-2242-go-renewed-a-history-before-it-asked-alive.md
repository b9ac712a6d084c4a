# Bug 2242: Go renewed a history before it asked `Alive`

**Found by** a model that tested from outside.

**Showed.** A sandbox died while its daemon was down. The history had it running, and `Alive` said no. Go billed 17.6 s for a run of 2.5 s. Python and TypeScript billed 2.1 s.

**Cause.** The Go tracker renewed every running sandbox of the history at its start.

**Fix.** With `Alive`, it asks at once and renews only on a yes.

**Cost.** If `Alive` takes over a second, the history is still believed: [bug 2500](bug-2500-a-slow-no-charges-a-daemons-absence.md).

**Tests.** `TestBug2242…` in `host`.

**Area.** trackers
