// The page's addresses. Pages that are sent to on-call link to them too.

import { useEffect, useState } from "./vendor/preact-htm.js";

/** A group is named as in the API: `customer=acme`. */
export const groupQuery = (group) => new URLSearchParams(group ?? {}).toString();

/** Parameters such as `search.customer`, one for each name in a group. */
export const withPrefix = (prefix, group) =>
  Object.fromEntries(Object.entries(group ?? {}).map(([name, value]) => [`${prefix}.${name}`, value]));

export function ruleLink(name, group, epoch) {
  const query = groupQuery(group);
  return `#/rules/${name}${epoch ? `/${epoch}` : ""}${query && `?${query}`}`;
}

export const siteLink = (name) => `#/sites/${name}`;

/** `#/VIEW/NAME/EPOCH?GROUP`, where any part may be left out from the right. */
function readRoute() {
  const [path, ...query] = location.hash.split("?");
  const [, view, name, epoch] = path.replaceAll("%3A", ":").split("/");
  const group = query.length > 0 ? Object.fromEntries(new URLSearchParams(query.join("?"))) : null;
  return { view, name, epoch: Number(epoch) || null, group };
}

export function useRoute(main) {
  const [route, setRoute] = useState(readRoute);
  useEffect(() => addEventListener("hashchange", () => setRoute(readRoute())), []);
  // As after following a link to another page.
  useEffect(() => {
    main.current.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [route.view, route.name, groupQuery(route.group)]);
  return route;
}

/** State that stays with the browser's entry for this page, so that Back and a reload keep it. */
export function useKept(name, initial) {
  const [value, setValue] = useState(history.state?.[name] ?? initial);
  const save = (value) => history.replaceState({ ...history.state, [name]: value }, "");
  // A link to another epoch of the same page makes a new entry.
  useEffect(() => save(value), [location.hash]);
  const keep = (value) => {
    save(value);
    setValue(value);
  };
  return [value, keep];
}
