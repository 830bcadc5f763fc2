# PROMISE-77: an empty page of a listing, or a short outage, stopped backups

Found by an independent test of backups, run by a model, with a mock of a versioned bucket. The retries were found by reading.

**Cause.** Listings continued after the last key, so a truncated page without keys was an error. Statuses 307 and 409 and `ExpiredToken` were final.
Every request was given up after 6.3 s, which aborts the backup and discards its packs.

**Fix.** Listings use the continuation token. Those errors are transient; the job's next attempt reads the credentials again. After 1 MiB of uploads, a request is repeated for 60 s.
A longer outage still discards the upload. Resuming it would need a record of the pending backup's index.

**Cost.** Such an attempt keeps its pack slots for that minute.

**Tests.** `test_listing_continues_after_an_empty_page_and_transient_errors` and `test_upload_outlasts_an_outage`.
