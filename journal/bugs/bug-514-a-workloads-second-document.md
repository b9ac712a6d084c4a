# Bug 514: a workload's second YAML document was dropped

**Showed.** Faults after a `---` were ignored, and the run passed without them.

**Fix.** Workloads and config files share `yamldoc.Only`, which refuses a second document that is not empty.

**Test.** `TestAWorkloadIsOneDocument`.
