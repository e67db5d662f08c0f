// A list that is asked for again and again must not move under a reader's finger.

import { useRef } from "../vendor/preact-htm.js";
import { groupQuery } from "../routes.js";

/** @param {{group: object}} status */
const keyOf = (status) => groupQuery(status.group);

/**
 * Up to `room` of the `ranked` statuses of groups. Each keeps its place for as long as it is among them, and a new one takes
 * a place that has come free. Only the worst of all moves, to the top.
 */
export function useSteady(ranked, room) {
  const places = useRef([]);
  if (!ranked) return [];
  const known = new Map(ranked.map((status) => [keyOf(status), status]));
  const kept = places.current.slice(0, room).map((key) => (known.has(key) ? key : null));
  const waiting = [...known.keys()].filter((key) => !kept.includes(key));
  const filled = kept.map((key) => key ?? waiting.shift()).filter((key) => key !== undefined);
  const next = [...filled, ...waiting].slice(0, room);
  const [worst] = known.keys();
  // The row that was at the top takes the place of the new worst, or else of the least bad.
  const vacated = next.indexOf(next.includes(worst) ? worst : [...known.keys()].findLast((key) => next.includes(key)));
  if (vacated >= 0) [next[vacated], next[0]] = [next[0], worst];
  places.current = next;
  return places.current.map((key) => known.get(key));
}
