# A manual sorted by reader

## The problem

At release 0.3.0 the README, changelog and docs/ had about 74,000 words. Each fix had added a sentence to the page nearest to it. The page on journals had 4,900 words and no example, the README listed 27 bugs on its way to the table of contents, and no page showed why a window is safe to close.

## Options

| Option | Why not, or why |
| --- | --- |
| Shorten every page in place | The pages were already terse. Cutting words would have made them more allusive. |
| Delete the rare cases | Most still hold, and whoever changes the journal or consensus needs them. |
| Sort each fact by who needs it | Chosen. |

## Where a fact goes

| The fact is | It goes |
| --- | --- |
| Needed for a task | On that task's page, after the problem and an example |
| Something that a user may rely on, rarely | In docs/reference/ |
| An invariant of a core | In docs/internals/ |
| How a rare fault is handled, or how a test tool works | In a README beside the code |
| A figure of an earlier release | In [the journal](341-the-figures-of-three-releases.md) |
| A fix that asks nothing of a user | In bugs/, and not in the changelog |

Much of the manual's reduction is therefore a move, and not a cut. About 14,000 words now lie beside the code, where the test of links and paths still reads them. The full changelog of 0.2.0 and 0.3.0 is in commit `80e1d23b`.

## How it was checked

The operators' commands were run in order on one cell under TLS and load: retiring, adopting, declaring a loss, changing replicas, vouching, recovering from a survivor and then from the archive, and revoking. All 131,500 saved events were billed once. The steps that need systemd, PostgreSQL or S3 were not run that way.
