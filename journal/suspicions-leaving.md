# Two failures of the black-box scenario `leaving`

Neither has been traced. They showed with `--seed 147200` on three cores, where the checker's proxy was short of a core. CI runs only `brief`.

- **H12.** After a reboot that damage follows, an undated stop is refused: the list "has lost trace" of its sandbox. `28cba0e0` does the same. Either the manual or the probe is wrong about that case.
- **A mark that the judge does not excuse.** Two first renews after damage were marked `guessed`. By the records, `lacks_its_take_after_damage` compares `seq` across epochs. This showed in one run, with the notes of [2320](2320-a-note-that-only-shortens.md), and not in the one run without them.
