// Talking to the coordinator, and knowing when its answers have stopped.

import { useEffect, useState } from "./vendor/preact-htm.js";

/** An answer is trusted until the next is this late. */
const GRACE_MS = 1000;
const GIVE_UP_MS = 6000;
const CHECK_EVERY_MS = 100;
const RETRY_MS = 3000;

/** As long as the leader may take to ask the sites. */
export const QUERY_PATIENCE_MS = 40_000;

/** The page's address, under any prefix that a proxy gives it. It has no password, with which a browser would refuse to call. */
export const homeUrl = () => new URL(".", location.origin + location.pathname).href.replace(/\/$/, "");

export async function call(path, method = "GET", more = {}) {
  const options = { method, cache: "no-store", signal: AbortSignal.timeout(GIVE_UP_MS), ...more };
  const response = await fetch(`${homeUrl()}/v1/${path}`, options).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? "it does not answer" : "it cannot be reached");
  });
  if (response.ok) return response.json();
  if (response.status === 401) throw new Error("it refuses the token; reload the page to log in again");
  if ([502, 504].includes(response.status)) throw new Error("the proxy in front of it reaches no coordinator");
  const refusal = await response.json().catch(() => ({}));
  throw new Error(refusal.error ?? `it answers ${response.status}`, { cause: response.status });
}

export const post = (path, body, patienceMs) =>
  call(path, "POST", {
    body: JSON.stringify(body),
    headers: { "content-type": "application/json" },
    signal: AbortSignal.timeout(patienceMs),
  });

/**
 * Calls `load(previous data)` over and over, afresh whenever `key` changes. It asks nothing while `key` is null.
 *
 * Gives the last `data`, and a `problem` as soon as that can no longer be taken for the present. An answer's age
 * runs from the question, not from its arrival, and by the wall clock, which goes on while a laptop sleeps.
 */
export function usePoll(key, everyMs, load = () => call(key)) {
  const [poll, setPoll] = useState({});
  const [, redraw] = useState();
  const { data, askedMs, failure } = poll.key === key ? poll : { askedMs: Date.now() };
  const isOverdue = () => key !== null && Math.abs(Date.now() - askedMs) > everyMs + GRACE_MS;

  useEffect(() => {
    let wanted = key !== null;
    (async () => {
      let last = { key, askedMs: Date.now() };
      setPoll(last);
      while (wanted) {
        const askedMs = Date.now();
        const pause = new Promise((resolve) => setTimeout(resolve, everyMs));
        last = await load(last.data).then(
          (data) => ({ key, data, askedMs }),
          (error) => ({ ...last, failure: error.message }),
        );
        if (wanted) setPoll(last);
        await pause;
      }
    })();
    return () => (wanted = false);
  }, [key]);

  // A call that hangs redraws nothing, so its lateness is watched for.
  useEffect(() => {
    const timer = setInterval(() => redraw(isOverdue() && askedMs), CHECK_EVERY_MS);
    return () => clearInterval(timer);
  }, [askedMs]);

  return { data, problem: failure ?? (isOverdue() ? "it does not answer" : null) };
}

/**
 * Asks for `path` until it is answered, and again whenever `version` changes. Until the new answer comes, it gives
 * the last one for the same path. It asks nothing while `path` is null.
 */
export function useAnswer(path, version) {
  const [loaded, setLoaded] = useState({});
  useEffect(() => {
    let wanted = path !== null;
    const load = async () => {
      if (!wanted) return;
      const outcome = await call(path).then(
        (data) => ({ data }),
        (error) => ({ problem: error.message, isGone: error.cause === 404 }),
      );
      if (wanted) setLoaded({ path, ...outcome });
      if (outcome.problem && !outcome.isGone) setTimeout(load, RETRY_MS);
    };
    load();
    return () => (wanted = false);
  }, [path, version]);
  return loaded.path === path ? loaded : {};
}
