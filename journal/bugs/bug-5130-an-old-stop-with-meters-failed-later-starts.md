# Bug 5130: an old stop with meters failed every later start

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A history had a stop with meters from over `--max-late` ago. The first start succeeded, and every later one got `id_conflict`.

**Cause.** The stop was saved without its meters under its own id, so the next try had other content.

**Fix.** Such a stop gets another id. One that 0.6.0 saved is recognised by its content without the meters, and is then only too old.

**Cost.** None that was measured.

**Tests.** `TestBug5130…`.
