// Words and elements. Text from the cell is only ever set as text.

/** @typedef {import("./api.js").Explanation} Explanation */
/** @typedef {import("./api.js").Loss} Loss */
/** @typedef {string | {text: string, href?: string, finds?: string}} Cell Our own words, a user's text as it is, a link, or a button that searches the hosts. */

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(tag: string, text?: string, className?: string) => HTMLElement} */
export const element = (tag, text = "", className = "") => Object.assign(document.createElement(tag), { textContent: text, className });

/** A large integer comes as a string, since a number would round it. @type {(n: number | string | bigint) => string} */
export const count = (n) => (typeof n === "string" ? BigInt(n) : n).toLocaleString("en");
/** @type {(n: number, noun: string) => string} */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
/** @type {(time: string | number) => string} */
export const clock = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
/** @type {(from: string, to: string) => number} */
export const secondsBetween = (from, to) => (Date.parse(to) - Date.parse(from)) / 1000;
/** @type {(p: {host: string, epoch: number}) => string} */
export const name = (p) => `${p.host}/${p.epoch}`;
/** @type {(text: string | undefined) => string} */
export const sentence = (text) => (text ? `${text[0].toUpperCase()}${text.slice(1)}.` : "");
/** @type {(replica: string) => string} */
export const pageOf = (replica) => `${location.protocol}//${replica}/`;

/** @type {(seconds: number) => string} */
export function span(seconds) {
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @type {(events: number, seconds: number | undefined) => string} */
export const toLand = (events, seconds) => `${count(events)} events to land${seconds ? `, about ${span(seconds)} left` : ""}`;

/** @type {(h: Explanation) => string} */
export function advice(h) {
  const backlog = h.backlog_events ? toLand(h.backlog_events, h.seconds_left) : "";
  return [h.passed ? "passed by the cutoff" : "", h.detail, backlog, h.remedy].map(sentence).join(" ").trim();
}

/** Gives a line for each cell and reason, since a whole rack can be lost at once. The loss of a cell names no host. @type {(losses: Loss[]) => string[]} */
export function lossLines(losses) {
  const groups = Map.groupBy(losses, (loss) => `in ${loss.cell}: ${loss.reason}`);
  return [...groups].map(([why, group]) => `Lost ${group.map((loss) => (loss.host ? name(loss) : "every host")).join(", ")} ${why}`);
}

/** Names only a few, since a whole zone can go at once. @type {(names: string[], omitted?: number) => string} */
function aFew(names, omitted = 0) {
  const MOST_NAMED = 5;
  const more = Math.max(0, names.length - MOST_NAMED) + omitted;
  return `${names.slice(0, MOST_NAMED).join(", ")}${more > 0 ? ` and ${count(more)} more` : ""}`;
}

/** @type {(drops?: {host: string, epoch: number}[] | null) => string[]} */
export const dropLines = (drops) => (drops?.length ? [`Dropped ${aFew(drops.map(name))}, with no loss`] : []);

/** Names the hosts that a window was closed without. @type {(w: {passed?: import("./api.js").Passed[] | null, passed_omitted?: number}) => string} */
export const passedHosts = ({ passed, passed_omitted }) => aFew((passed ?? []).map((p) => `${name(p)} in ${p.cell}`), passed_omitted) || "some hosts";

/** Text in backquotes is a command. The punctuation around it stays, as it gives the meaning. @type {(cell: Cell) => (HTMLElement | string)[]} */
function nodesOf(cell) {
  if (typeof cell === "string") {
    return cell.split("`").map((part, i) => (i % 2 ? element("code", part) : part));
  }
  if (cell.href) return [Object.assign(element("a", cell.text), { href: cell.href })];
  if (cell.finds === undefined) return [cell.text];
  const button = element("button", cell.text, "link");
  button.dataset.finds = cell.finds;
  return [button];
}

/**
 * Leaves an element alone if it is the same, so that a command stays selected and a link keeps the focus.
 * @type {(target: HTMLElement, ...content: Cell[]) => void}
 */
export function put(target, ...content) {
  const key = JSON.stringify(content);
  if (target.dataset.content === key) return;
  target.dataset.content = key;
  const [old, nodes] = [target.firstChild, content.flatMap(nodesOf)];
  if (old instanceof HTMLButtonElement && nodes[0] instanceof HTMLButtonElement) { // a new count, which must not spoil a click
    old.textContent = nodes[0].textContent;
    old.dataset.finds = nodes[0].dataset.finds;
    return;
  }
  target.replaceChildren(...nodes);
}

/** Draws a list. The focus then stays with the same search or link, even if that has moved. @type {(list: HTMLElement, draw: () => void) => void} */
function keepingFocus(list, draw) {
  /** @type {(control: Element | null) => string | null | undefined} */
  const aimOf = (control) => control?.getAttribute("data-finds") ?? control?.getAttribute("href");
  const aim = list.contains(document.activeElement) && aimOf(document.activeElement);
  draw();
  if (!aim || aimOf(document.activeElement) === aim) return;
  const controls = /** @type {NodeListOf<HTMLElement>} */ (list.querySelectorAll("a, button"));
  [...controls].find((control) => aimOf(control) === aim)?.focus({ preventScroll: true });
}

/** Gives a list so many children, and returns them. @type {(list: HTMLElement, tag: string, length: number) => HTMLElement[]} */
export function resize(list, tag, length) {
  while (list.children.length > length) list.lastChild?.remove();
  for (let n = list.children.length; n < length; n++) list.append(element(tag));
  return /** @type {HTMLElement[]} */ ([...list.children]);
}

/** @type {(id: string, tag: string, items: {content: Cell, tone?: string}[]) => void} */
export function fillList(id, tag, items) {
  keepingFocus(byId(id), () => {
    resize(byId(id), tag, items.length).forEach((child, i) => {
      put(child, items[i].content);
      child.className = items[i].tone ?? "";
    });
  });
}

/**
 * Fills a table. The second column is a state and takes its colour. Each cell carries its column's
 * heading, which a narrow screen shows beside it.
 * @type {(id: string, rows: Cell[][]) => void}
 */
export function fill(id, rows) {
  const body = byId(id);
  const headings = [...(body.parentElement?.querySelectorAll("th") ?? [])];
  keepingFocus(body, () => {
    resize(body, "tr", rows.length).forEach((row, r) => {
      resize(row, "td", headings.length).forEach((cell, c) => {
        put(cell, rows[r][c]);
        cell.dataset.label = headings[c].textContent?.trim();
        cell.className = c === 1 ? String(rows[r][c]) : "";
      });
    });
  });
}

/**
 * Puts the worst problem in the headline and the tab's title, and the rest below.
 * @type {(problems: {text: string, tone: string}[], waiting: boolean, subject: string) => void}
 */
export function showVerdict(problems, waiting, subject) {
  const fine = waiting ? { text: "Connecting…", tone: "" } : { text: "Keeping up", tone: "healthy" };
  const [worst = fine, ...others] = problems;
  put(byId("verdict"), worst.text);
  byId("verdict").className = worst.tone;
  document.title = `${worst.text} · Plimsoll ${subject}`;
  fillList("also", "li", others.map(({ text, tone }) => ({ content: text, tone })));
}

/** Greys a section that has a failure, and says since when. @type {(id: string, failure: string | undefined, answeredAt: number) => void} */
export function showFailure(id, failure, answeredAt) {
  const notice = /** @type {HTMLElement} */ (byId(id).querySelector(".failure"));
  byId(id).classList.toggle("stale", Boolean(failure));
  notice.hidden = !failure;
  // What follows a semicolon is a remedy, which the replicas and the holders give.
  if (failure) put(notice, `${answeredAt ? `Stale since ${clock(answeredAt)}` : "Not known"}: ${failure.split(";")[0]}.`);
}
