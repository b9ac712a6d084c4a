# Three checks of hosts are strict again

- **The simulation's biller** skipped a seed whose cell was left ahead of the time before its reader had seen anything. The biller now gets that cell's whole log, and every check of windows and bills applies.
- **The simulated operator** could declare any epoch of an `--ack landed` host lost, once one had disputed events. It may now declare only an epoch that this journal has stranded. A first try allowed only the epoch that saved those events, and failed seed 188 of `TestP11`. That check was wrong: the cell makes another epoch to owe them.
- **Bugs 23 and 264** had tests that passed on the faulty result. They now expect a failure: one epoch and seq name two events, and damaged events land after later ones. The tests of bugs 124, 323, 327 and 426 are unchanged, since they check a named stall or right rows.
