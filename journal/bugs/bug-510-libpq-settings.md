# Bug 510: libpq's settings passed `--check-config` and then failed

**Showed.** The driver sent `keepalives`, `gssencmode` and `hostaddr` to the server, which refused them. It ignored `PGSSLCRL`, so a revoked server was accepted.

**Fix.** Parsing the settings now honours those of TCP, the versions of TLS, `fallback_application_name` and the revocation lists. It refuses the rest by name, from the settings or from their variables. Unlike libpq, it refuses an `sslcrl` that cannot be read, and accepts a certificate whose issuer has no list.

**Tests.** `open_libpq_test.go`.

**Area.** biller
