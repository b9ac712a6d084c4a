# Bug 522: the pages gave losses as counts

**Fix.** Both pages and `status` name each loss's host, cell and reason. Only manifests have the reason, so the survey lists the lost hosts and asks for the windows at their last bounds, for the ten latest times. That also finds losses in windows that are not billed yet. The search had asked for lost hosts by a case-sensitive prefix, and now matches them as it does live ones.

**Test.** `TestEachLossNamesItsHostCellAndReason`.
