# A receiver's renewed certificate stopped all pages until a restart

**Fixed.** Found by the outside review of a8ed07c0, with `renewed_alertmanager_certificate_stops_all_pages`.

**Cause.** `--pages-ca` was read once. So was the `--ca` of `tail`, `scrape` and `watch`.

**Fix.** Each handshake reads the file. While that cannot be read, as in the middle of a write, the last good content stands, since that pages.
Prometheus also trusts the machine's own authorities, and these clients trusted only a built-in list of public ones. They now trust both.

**Cost.** One small read for each new connection, and the crate `rustls-native-certs`.

**Test.** `a_client_goes_by_what_the_file_has_now_or_last_had`.
