// How a site stands, in one word.

import { html } from "../vendor/preact-htm.js";
import { duration, moment, plain } from "../format.js";

/** The worst first. A site is in the first that `holds`. Each has a mark, so that none depends on its colour. */
export const STATES = [
  { name: "duplicate", words: "runs twice", mark: "2", look: "UNCERTAIN", holds: (site) => site.duplicate },
  {
    name: "missing",
    words: "missing",
    mark: "✕",
    look: "UNCERTAIN",
    holds: (site) => !site.present && !site.maintenance,
  },
  {
    name: "stopped",
    words: "input stopped",
    mark: "0",
    look: "UNCERTAIN",
    holds: (site) => !site.maintenance && hasStopped(site),
  },
  {
    name: "late",
    words: "input late",
    mark: "L",
    look: "UNCERTAIN",
    holds: (site) => !site.maintenance && isLate(site),
  },
  { name: "lost", words: "lost input", mark: "?", look: "UNCERTAIN", holds: (site) => site.present && hasLostInput(site) },
  { name: "faulty", words: "input incomplete", mark: "!", look: "UNCERTAIN", holds: (site) => site.present && site.fault },
  { name: "alone", words: "down to one machine", mark: "1", look: "UNCERTAIN", holds: (site) => isDownToOne(site) },
  {
    name: "excluded",
    words: "away for maintenance",
    mark: "–",
    look: "NOTE",
    holds: (site) => !site.present,
  },
  {
    name: "maintenance",
    words: "in maintenance",
    mark: "–",
    look: "NOTE",
    holds: (site) => site.maintenance,
  },
  {
    name: "rejecting",
    words: "has rejected records",
    mark: "!",
    look: "NOTE",
    holds: (site) => rejected(site) > 0,
  },
  { name: "relayed", words: "relayed", mark: "↷", look: "NOTE", holds: (site) => site.via },
  { name: "present", words: "present", mark: "", look: "SAFE", holds: () => true },
];

export const stateOf = (site) => STATES.find((state) => state.holds(site));

export const hasStopped = (site) => site.present && site.input?.state === "stopped";

export const isLate = (site) => site.present && site.input?.state === "late";

/** The members of a pair that could not take over now. */
export const membersBehind = (site) => site.members?.filter((member) => !member.in_sync) ?? [];

export const isDownToOne = (site) => site.present && !site.maintenance && membersBehind(site).length > 0;

export const hasLostInput = (site) => site.fault_code === "lost_input";

const rejected = ({ input }) => (input ? input.rejected + input.late : 0);

export const Square = ({ state }) => html`<i class="square ${state.name}">${state.mark}</i>`;

export const leaveOf = ({ until_unix_ms, reason }) =>
  `until ${moment(until_unix_ms)}${reason && `: ${reason}`}`;

/** Everything about a site that is worth a look, even if its state is a worse one. */
export function remarks(site) {
  const { maintenance, input, via } = site;
  return [
    maintenance && leaveOf(maintenance),
    site.fault,
    ...membersBehind(site).map(({ member }) => site.present && `${member} is down or behind`),
    hasStopped(site) && `no record for ${duration(input.idle_ms)}`,
    input?.rejected > 0 && `${plain(input.rejected)} malformed`,
    input?.late > 0 && `${plain(input.late)} late`,
    via && `by way of ${via}`,
  ].filter(Boolean);
}
