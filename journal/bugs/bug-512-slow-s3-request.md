# Bug 512: a request to S3 that was progressing timed out

**Cause.** `--s3-timeout` limited the whole request.

**Fix.** It is now the connection's deadline, which each read or write moves. The kernel may queue only 64 KiB unsent, or megabytes draining over a slow link would look like silence. What a proxy has taken and is still passing on cannot be seen.

**Tests.** `TestASlowUploadOutlastsTheTimeout`, `TestASlowCompletionOutlastsTheTimeout` and `TestAnAnswerThatStopsHalfWayTimesOut`.
