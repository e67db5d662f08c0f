# The end of a webhook's summary resolved Alertmanager's

**Fixed.** Found by seed 226 of the pager's random test, once that had other timings.

**How it showed.** Both receivers were far behind, so each had a summary of the incidents that it had missed. The webhook caught up first. Alertmanager's summary was then resolved at each listing, and on-call never heard of 178 incidents.

**Cause.** The two summaries have the same labels. The sweep looked a listed alert up by its labels, found the webhook's, and took it for over.

**Fix.** A page that Alertmanager is owed comes before any other with its labels.

**Test.** `alertmanagers_summary_stays_open_although_a_webhooks_with_the_same_labels_has_ended`.
