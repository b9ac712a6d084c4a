// Decides what is wrong, the worst first. The page says "Keeping up" only if this finds nothing.

import { clock, count, name, plural, secondsBetween, span } from "./draw.js";

/** @typedef {import("./api.js").Holder} Holder */
/** @typedef {import("./api.js").Host} Host */
/** @typedef {import("./api.js").Reader} Reader */
/** @typedef {import("./status.js").Parts} Parts */
/** @typedef {{text: string, tone: "bad" | "warn" | "busy", holds?: boolean}} Problem It holds if it names hosts that hold the watermark. */
/** @template T @typedef {{fresh?: T, failure?: string}} Answer */
/**
 * What a cell has said, to its own page or to a biller.
 * @typedef {object} Answers
 * @property {Answer<{unconfirmed?: boolean, role?: string, detail?: string, spares?: import("./api.js").Spare[]}>} status
 * @property {Answer<Pick<import("./api.js").Watermark, "watermark" | "cell_clock" | "troubles">>} watermark
 * @property {Answer<import("./api.js").Holders>} holders
 * @property {Answer<import("./api.js").Status[]>} replicas
 * @property {Answer<Reader[]>} readers
 * @property {Answer<{hosts: Host[]}>} hosts
 * @property {boolean} [askedByBiller] that biller runs, and is left out of the readers
 */

const STALL_SECONDS = 5;
// A biller needs a moment to close a window and to say so.
const READER_BEHIND_SECONDS = 10;
const TONES = ["bad", "warn", "busy"];

/** @type {Record<string, Problem["tone"]>} */
const TONE_OF_REASON = { unreachable: "bad", forked: "bad", damaged: "bad", backlog: "busy" };

/** What is said in place of the hosts' names, when the fault is not theirs. @type {Record<string, string>} */
const STORE_CAUSES = {
  awaits_watermark: "the hosts that are further behind",
  store_full: "the store's lack of room",
  store_slow: "slow replicas",
  store_busy: "a busy leader",
  cell_clock: "the replicas' clocks",
  watermark_ahead: "a watermark that is ahead of the clocks",
};

/** @type {(r: Reader) => boolean} */
export const isBehind = (r) => r.behind_seconds > READER_BEHIND_SECONDS;

/** @type {(r: import("./api.js").Status) => boolean} */
export const serves = (r) => ["leader", "follower", "spare"].includes(r.role);

/** @type {(r: import("./api.js").Status) => boolean} */
export const answers = (r) => r.role !== "unreachable";

/** The alerts tell archivers by their names too. @type {(r: Reader) => boolean} */
export const isBiller = (r) => !r.name.startsWith("archive");

/**
 * The billers that have stopped repeating their registrations. Another kind of reader may register
 * rarely, so one that has closed no window counts only if it is named as a biller, or no biller runs.
 * @type {(readers: Reader[], anotherRuns?: boolean) => Reader[]}
 */
export function silentBillers(readers, anotherRuns = false) {
  const billers = readers.filter(isBiller);
  const someRun = anotherRuns || billers.some((r) => r.running);
  return billers.filter((r) => !r.running && (!someRun || r.closed_through || r.name.startsWith("tally")));
}

/**
 * Hundreds can be away at once, so each cause is given once: by the host furthest behind, with the count of all.
 * @type {(holders: Holder[], hosts: Host[]) => {first: Holder, all: number}[]}
 */
export function byCause(holders, hosts) {
  return [...Map.groupBy(holders, (h) => h.cause)].map(([cause, group]) => ({
    first: group[0],
    all: Math.max(group.length, cause ? hosts.filter((h) => h.cause === cause).length : 0),
  }));
}

/** @type {(parts: Answers) => Generator<Problem>} */
function* ofTheCell(parts) {
  const replicas = parts.replicas.fresh ?? [];
  if (parts.status.fresh?.unconfirmed) {
    yield { text: "The cell was recovered, and its watermark stands until that is confirmed", tone: "bad" };
  } else if (parts.watermark.failure) {
    const leaderless = replicas.length > 0 && !replicas.some((r) => r.role === "leader");
    const own = parts.status.fresh;
    if (leaderless) yield { text: "The cell has no leader", tone: "bad" };
    else if (own?.role === "recovering") yield { text: `This replica does not serve: ${own.detail?.replaceAll("`", "")}`, tone: "bad" };
    else yield { text: "The cell gives no watermark", tone: "bad" };
  }
  for (const t of parts.watermark.fresh?.troubles ?? []) yield { text: `Clocks: ${t.detail}; ${t.remedy}`, tone: "bad" };
  const room = replicas.find((r) => r.room)?.room;
  if (room === "full") yield { text: "The store is full, and takes no events", tone: "bad" };
  if (room === "reserve") yield { text: "The store is nearly full, and is into its reserve", tone: "bad" };
}

/** @type {(parts: Answers) => Generator<Problem>} */
function* ofTheHosts(parts) {
  const holders = parts.holders.fresh;
  if (!holders) return;
  const held = byCause(holders.held_by, parts.hosts.fresh?.hosts ?? []).filter(({ first }) => first.reason !== "healthy");
  for (const { first, all } of held) {
    const lag = span(Math.max(0, secondsBetween(first.bound, holders.cell_clock)));
    const store = STORE_CAUSES[first.cause ?? ""];
    const who = all === 1 ? name(first) : `${count(all)} hosts, the furthest ${name(first)}`;
    const why = !first.cause || first.cause === "absent" ? first.reason : first.cause.replaceAll("_", " ");
    yield store
      ? { text: `Held back ${lag} by ${store}, with ${plural(all, "host")} waiting`, tone: "warn" }
      : { text: `Held back ${lag} by ${who}: ${why}`, tone: TONE_OF_REASON[first.reason] ?? "warn", holds: true };
  }
  const w = parts.watermark.fresh;
  const lag = w ? secondsBetween(w.watermark, w.cell_clock) : 0;
  if (lag > STALL_SECONDS && held.length === 0) yield { text: `The watermark is ${span(lag)} behind`, tone: "warn" };
  if (-lag > STALL_SECONDS) yield { text: `The watermark is ${span(-lag)} ahead of the cell clock`, tone: "bad" };
}

/** @type {(parts: Answers) => Generator<Problem>} */
function* ofTheReaders(parts) {
  const late = (parts.readers.fresh ?? []).filter((r) => isBehind(r) || r.pins_retention);
  const [worst] = late.toSorted((a, b) => b.behind_seconds - a.behind_seconds);
  if (!worst) return;
  const pins = worst.pins_retention ? ", and pins retention" : "";
  const others = late.length > 1 ? `; ${plural(late.length, "reader")} are behind` : "";
  yield { text: `Reader ${worst.name} is ${span(worst.behind_seconds)} behind${pins}${others}`, tone: "bad" };
}

/** A dead biller is not behind until a window ends, which can take an hour. @type {(parts: Answers) => Generator<Problem>} */
function* ofTheBillers({ readers, watermark, askedByBiller }) {
  if (!readers.fresh || !watermark.fresh) return; // with no leader, nobody can register
  if (!askedByBiller && !readers.fresh.some(isBiller)) yield { text: "No biller is registered", tone: "warn" };
  const silent = silentBillers(readers.fresh, askedByBiller).filter((r) => !isBehind(r) && !r.pins_retention);
  for (const r of silent) yield { text: `Reader ${r.name} has stopped reporting`, tone: "warn" };
}

/** @type {(parts: Answers) => Generator<Problem>} */
function* ofTheReplicas(parts) {
  const replicas = parts.replicas.fresh ?? [];
  /** @type {(r: import("./api.js").Status) => string} */
  const trouble = (r) => {
    if (!serves(r)) return r.role;
    return r.detail && !r.unconfirmed ? "in trouble" : "";
  };
  const links = replicas.flatMap((r) => r.lossy_links ?? []).toSorted((a, b) => b.loss - a.loss);
  if (links.length > 0) {
    const others = links.length > 1 ? `; ${links.length} links are lossy` : "";
    yield { text: `The link from ${links[0].from} to ${links[0].to} loses ${(100 * links[0].loss).toFixed(1)}% of its packets${others}`, tone: "warn" };
  }
  const small = replicas.filter((r) => r.shortfall).map((r) => r.replica);
  if (small.length > 0) yield { text: `At the last day's traffic, --retain will not fit on ${small.join(", ")}`, tone: "warn" };
  const swapped = (parts.status.fresh?.spares ?? []).filter((s) => s.stands_in_for);
  for (const s of swapped) yield { text: `The spare ${s.replica} votes in place of ${s.stands_in_for}`, tone: "warn" };
  for (const [state, group] of Map.groupBy(replicas.filter(trouble), trouble)) {
    const verb = group.length === 1 ? "is" : "are";
    const covered = group.every((r) => swapped.some((s) => s.stands_in_for === r.replica));
    yield { text: `${group.length} of ${plural(replicas.length, "replica")} ${verb} ${state}`, tone: state === "unreachable" && !covered ? "bad" : "warn" };
  }
}

/** @type {(found: Problem[]) => Problem[]} */
export const worstFirst = (found) => found.toSorted((a, b) => TONES.indexOf(a.tone) - TONES.indexOf(b.tone));

/** @type {(parts: Answers) => Problem[]} */
export const problemsOfCell = (parts) => [...ofTheCell(parts), ...ofTheHosts(parts), ...ofTheReaders(parts), ...ofTheReplicas(parts), ...ofTheBillers(parts)];

/** @type {(parts: Parts) => Problem[]} */
export function problems(parts) {
  const { status } = parts;
  if (status.failure) {
    const since = status.answeredAt ? ` since ${clock(status.answeredAt)}` : "";
    return [{ text: `No answer from ${location.host}${since}`, tone: "bad" }];
  }
  const found = problemsOfCell(parts);
  const failed = Object.entries(parts).filter(([, part]) => part.failure).map(([key]) => key);
  if (failed.length > 0 && !parts.watermark.failure) {
    found.push({ text: `Not up to date: ${failed.join(", ")}`, tone: "warn" });
  }
  return worstFirst(found);
}
