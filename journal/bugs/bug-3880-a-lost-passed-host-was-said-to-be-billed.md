# Bug 3880: `bills` said that a lost host's usage had been billed

**Showed.** Under the cutoff, a window passed a host, and its cell was then given up with `--lost-cell`. Beside the note on the loss, `bills` said that the host's usage "has since been billed". A declared loss of the host itself did the same.

**Cause.** The note went by `complete_through`, which a loss raises too.

**Fix.** If a loss that stands is of a passed host or of its cell, the note says that not all of the hosts came back.

**Test.** `TestBug3880APassedHostThatWasLostIsNotSaidToHaveBeenBilled`.
