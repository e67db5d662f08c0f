# Other JSON passes for an empty OTLP request

**Fixed.** Found by a tester of the connectors, as a lead.

**How it showed.** A JSON record that was sent to `/v1/logs` got 200, and counted for nothing.

**Cause.** OTLP ignores unknown members.

**Fix.** A request that has members, and no `resourceLogs`, gets 400 and is told of `/v1/records`.

**Test.** `a_servers_own_json_does_not_pass_for_an_empty_otlp_request`.

**Cost.** None.
