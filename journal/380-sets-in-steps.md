# Sizes and dimensions in steps

Events carried `sizes` and `dimensions`, and the biller dropped both: nine GPUs for five seconds could only be billed as a meter of 9. Both are terms, so every step must keep them. Ten million sandboxes have about a hundred different sets between them, but a daemon may also give each sandbox a set of its own.

## How a step holds a set

| Option | Why, or why not |
| --- | --- |
| Strings in the step | 32 bytes more for each copy of the terms, and pointers in tracks that had none. Not built. |
| `unique.Handle` | The collector would free unused sets. But tracks get pointers, and each step that passes from the folder to the book needs its sets looked up again. Not built. |
| Two 32-bit numbers from a table | Chosen: 8 bytes, and no pointer. |

Numbers never reach the database. Checkpoints and the archive hold each set's bytes, so no table has to be stored or grow for ever. A set is freed once its last event has been billed and no sandbox in memory has it.

The first version kept every set's text in memory. With a million sandboxes that each have their own dimensions, a biller with `--memory 256MiB` peaked at 492 MiB. Moving texts to a scratch file gave 336 MiB. Taking the table's remaining 72 bytes a set out of the sandboxes' share gave 249 MiB.

## A wake that leaves a set out

Such a wake keeps the earlier set, which may be in the archive. Until now a wake with a lease and both built-in sizes never read the archive. To keep that for fleets that give no sets, the book remembers whether any event has given sizes, and whether any has given dimensions. Only then does a wake without that set need the past.

## Rule 10

While a late change holds, a renew has the change's sets. If the change leaves a set out, the renew's own set still counts for nothing: the tracker wrote that renew before it knew of the change, so the set may be that of an earlier life.

## The public package

`rules.Stays` makes one step of each event, and calls the judge that the biller calls. Such steps hide no renew, so the verdict is exact. The rules are not written again.
