# The dashboard renders incidents

**The problem.** The dashboard worked out everything from changes of status. With some site always away, a status changes far more often than an incident does, and so it said things that were untrue.
Each row has a test in Chromium, in `dashboard/truth.rs` or `dashboard/incidents.rs`.

| It showed | Because | Now |
|---|---|---|
| A "since" that restarted when another site paused, or the leader died | It was the time of the last change | It is the stored incident's start |
| CALM in the history and on the chart, while a page was open | Only a live answer said that a page was open | Each change has its incident, and such a status looks OPEN. A grouped rule's own past changes have none, and so never look CALM |
| A site's loss, minutes before it happened | A stretch began at its change's cut, which in a calm fleet is old | It begins with the change |
| A green SAFE for any text that was typed | That is the status of every key that no site has mentioned | The search offers a link with no badge, and the key's page is green only once the sites have said that they know it |
| A healthy site that had lost input | The API's `fault` was not read | It is a state, with the command that accepts the loss |
| A customer that turned green when its failing site's input stopped | Its failures had left the window | The page names that site, and the badge is INPUT MISSING |

**Stopped input.** The notice about sites without input would have been enough for a window of ten minutes. But it comes after 30 s, and a shorter window drains first.
So the page also asks whether the sites that moved the last incident's value have taken a record since it ended.
My first version was still green for one frame, since the list of incidents was a moment older than the status. The test saw that only because it watches every change of the page.

**A calm key has no strip of statuses, and no "since".** It shares its rule's doubts without a change of its own, so both were wrong after any site had been away. Merging in the rule's changes
would be wrong for a rule with regions. Its page shows its incidents instead.

## The worst first

The list was ranked by each group's last change. A customer that opened at 0.1 and went on to 1.0 stayed at the end.

| Option | Why not |
|---|---|
| Store a change whenever a value moves | A storm of 100,000 keys would be stored again and again |
| Forward `…/groups` to the leader | Clients rely on any replica answering it |
| **A second call, `…/groups/worst`, that the leader answers** | Chosen. The leader already copies out the sums of firing keys once a second, for their charts |

It ranks by value, and by records among equals. Only the rows that are asked for are sorted and rendered.
In one run by hand with 100,000 keys firing at one site, on three shared cores, a call took 0.11 to 0.48 s and a page of incidents 0.02 s. A key that went from 0.5 to 0.9 headed both lists in the browser.
Each call still looks at every firing key, so about ten viewers of such a storm would fill the one thread that readers share.

## Smaller choices

- A search is kept in the browser's entry for the page, and not in the address, whose query already names a group.
- A name has a line of its own wherever its list is under 600 px wide. I first switched at a phone's width, and a screenshot showed a name broken over four lines in a laptop's half column.
