# `tail` threw its lines away while a proxy answered 400

Found by the outside review of a8ed07c0.

**How it showed.** An nginx in front of the site wanted TLS for 8 s, and answered 400. Every request of that time had failed, and the rule ended SAFE at 0.

**The cause.** Any 400 or 410 was taken for the site's verdict on the batch. Likewise a proxy's 413 skipped a line, its 409 renamed the stream, and its 403 ended the shipper.

**The fix.** A node's errors have `"server": "safezone"` in their body, and only those count as a verdict. A gateway's errors are often JSON with an `error`, so the shape would not do, and a proxy passes a body on more surely than a header.
A proxy's 413 still halves a batch, since that loses nothing.

**The cost.** A line that is longer than a proxy's limit stops its shipper, with a ticket, until the limit is raised. A new shipper also waits at a verdict of a site that has not been upgraded.

**The test** is `whatever_a_proxy_answers_the_batch_is_sent_again`.
