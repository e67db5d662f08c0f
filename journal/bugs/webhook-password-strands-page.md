# Correcting a webhook's password dropped the pages that waited for it

**Fixed.** What was left needed a rollback, and rollbacks are no longer supported. `a_webhook_keeps_the_pages_that_wait_for_it_when_its_password_or_token_is_corrected` covers the rest. See [delivery](../delivery.md).

The rest of this page describes the bug as it stood at `1a9b12ab`.

Found by a tester of the clients and connectors, on real processes. `010f926` has it too.

**How it showed.** A receiver's password was changed during an incident, so its pages got 401. The new password was put into `--webhook`, and the coordinators were restarted in turn.
The resolution never came, and neither did the pages of a second incident that had ended meanwhile.

**The cause.** An outbox is named by a digest of the whole URL. With a new password it was a new receiver, and the old one's outbox was dropped in silence.

**The fix.** The checkpoint of the pages now has two digests for each outbox: of the whole URL, and of its origin and path. A webhook that is new takes over the outbox of one that is gone from the same origin and path.
The outbox keeps its name, so the record of what was delivered still holds. The webhook is also sent what fires now, as before, since another query may mean another receiver.
If pages are dropped because their webhook is gone, the log says so.

**The cost.** The checkpoint has a new field, `addresses`, which earlier releases skip. Once a URL has changed, each takeover reads the store once more.
If a new query does mean another receiver, that gets the pages which waited for the old one.
A new path or host is still a new receiver. So is a new password if an earlier release wrote the last checkpoint, and a rollback drops what waits in an inherited outbox.

**The tests.** `a_webhook_keeps_the_pages_that_wait_for_it_when_its_password_or_token_is_corrected` fails without the fix. `a_webhook_inherits_only_the_outbox_of_one_that_is_gone_from_the_same_place` covers several webhooks.

## A later rollback drops the pages that wait

Found by a tester who tried to break this fix, on real processes. It came with the fix.

A token was changed in calm. Later a resolution waited for the receiver during a rollback to `010f926`, and never came, so the receiver held a finished incident open.
The outbox keeps the first URL's digest for ever, and an earlier release looks for that of the present URL.

An outbox could take its URL's own name back while it is empty. That was not built: the notes of what was delivered go by the same name and are written apart from the checkpoint, so a takeover in between could lose or repeat pages with no rollback at all.
The fix was kept, since without it pages are dropped whenever a wrong password is corrected, which is just when they wait.

`a_rollback_keeps_the_pages_that_wait_for_a_webhook_whose_token_was_once_changed` is expected to fail.
