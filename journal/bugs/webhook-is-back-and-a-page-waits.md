# After a webhook had hung, a page waited 12 to 15 s more although the webhook was back

**Fixed.** Found by a tester of the connectors, with the script `webhook-back-page-waits-10s`. ff81bee6 has it too.

**How it showed.** For 8 to 31 s a webhook took requests and never answered. When it was back, it took one rule's page at once, and another's only 12 to 15 s later.

**Cause.** A try that had left during the outage was given up after the receiver had taken some other page. That passed for a receiver which hangs on this page alone, and such a page pauses for 10 s.

**Fix.** Only the pages that were taken before a try left show that. Otherwise the page is tried again at once.

**Test.** `a_page_whose_try_left_while_the_receiver_hung_on_all_is_tried_again_as_soon_as_that_is_given_up`.

**Cost.** A page on which a receiver does hang may be tried once more before its first pause. A page still waits for the 5 s of its own open request.
