# The shipped routes woke on-call for the examples' tickets

**Fixed.** Found by the outside review of a8ed07c0, with `shipped_routes_page_for_the_examples_tickets`.

**Cause.** The examples mark some rules with `severity = "ticket"`, and neither file for Alertmanager had a route for that.

**Fix.** Both have one, ahead of the routes for storms and summaries. It groups as pages are grouped, since the route for the monitor's own tickets waits 10 s and would drop a short incident.

**Test.** `the_shipped_routes_send_a_rule_that_is_marked_as_a_ticket_to_tickets_and_any_other_to_on_call`.
