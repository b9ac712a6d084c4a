// Draws the page from the public API, once a second. Text from the cell is only ever set as text.

/** @typedef {{host: string, epoch: number, bound: string}} Producer */
/** @typedef {Producer & {reason: string, cause?: string, since?: string, detail?: string, remedy?: string, backlog_events?: number, seconds_left?: number}} Holder */
/** @typedef {Producer & {state: string, reason?: string, cause?: string, landed_seq: number}} Host */
/** @typedef {{watermark: string, cell_clock: string, held_by: Holder[], backlog_events: number, seconds_left?: number}} Watermark */
/** @typedef {{cell: string, replica: string, leader: string, role: string, replicas: string[] | null, silent?: string[], window_seconds: number, term: number, bytes: number, detail?: string}} Status */
/** @typedef {{start: string, events: number, moved: number, losses: unknown[]}} Manifest */

const HISTORY_MS = 5 * 60_000;
const STALL_SECONDS = 5;
const MAX_MATCHES = 20;

/** @type {{at: number, lag: number}[]} */
const samples = [];
/** @type {Host[]} */
let hosts = [];
let backlogPeak = 0;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const filter = /** @type {HTMLInputElement} */ (byId("filter"));

/** @type {(tag: string, text?: string, className?: string) => HTMLElement} */
const element = (tag, text = "", className = "") => Object.assign(document.createElement(tag), { textContent: text, className });

/** @type {(n: number) => string} */
const count = (n) => Number(n).toLocaleString("en");
/** @type {(time: string) => string} */
const clock = (time) => time.slice(0, 19).replace("T", " ");
/** @type {(p: Producer) => string} */
const name = (p) => `${p.host}/${p.epoch}`;
/** @type {(h: Host) => string} */
const condition = (h) => h.reason ?? h.state;

/** @type {(seconds: number) => string} */
function span(seconds) {
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  return seconds < 6000 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @type {<T>(path: string) => Promise<T>} */
async function get(path) {
  const reply = await fetch(path, { signal: AbortSignal.timeout(4000) });
  const body = await reply.json();
  if (!reply.ok) throw new Error(body.error.message);
  return body;
}

/**
 * Fills a table, leaving alone the cells that are the same, so that a command can be selected.
 * The second column is a state and takes its colour. Text in backquotes is a command, on a line of its own.
 * @type {(id: string, rows: string[][]) => void}
 */
function fill(id, rows) {
  const body = /** @type {HTMLTableSectionElement} */ (byId(id));
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((texts, r) => {
    const row = body.rows[r] ?? body.insertRow();
    texts.forEach((text, c) => {
      const cell = row.cells[c] ?? row.insertCell();
      if (cell.dataset.text === text) return;
      cell.dataset.text = text;
      cell.className = c === 1 ? text : "";
      cell.replaceChildren(...text.split("`").map((part, i) => (i % 2 ? element("code", part) : part.replace(/^[;.] ?/, ""))));
    });
  });
}

/** @type {(text: string, tone: string) => void} */
function verdict(text, tone) {
  Object.assign(byId("verdict"), { textContent: text, className: tone });
}

/** @type {(s: Status) => void} */
function showReplicas(s) {
  byId("cell").textContent = s.cell;
  document.title = `Plimsoll ${s.cell}`;
  /** @type {(addr: string) => string} */
  const peerRole = (addr) => (s.silent?.includes(addr) ? "unreachable" : addr === s.leader ? "leader" : "follower");
  fill("replicas", (s.replicas ?? [s.replica]).map((addr) => [addr, addr === s.replica ? s.role : peerRole(addr)]));
  byId("replica").textContent = `Seen from ${s.replica}: term ${s.term}, ${count(Math.round(s.bytes / 2 ** 20))} MiB of log. ${s.detail ?? ""}`;
}

/** @type {(lag: number) => void} */
function showLag(lag) {
  const now = performance.now();
  samples.push({ at: now, lag });
  while (samples[0].at < now - HISTORY_MS) samples.shift();
  const top = Math.max(1, ...samples.map((s) => s.lag));
  const width = Math.max(30_000, now - samples[0].at);
  byId("lag").textContent = span(lag);
  byId("chart-top").textContent = span(top);
  byId("chart-from").textContent = `${span(width / 1000)} ago`;
  byId("chart-line").setAttribute("points", samples.map((s) => `${598 - (548 * (now - s.at)) / width},${110 - (100 * s.lag) / top}`).join(" "));
}

/** @type {(events: number, seconds: number | undefined) => string} */
const toLand = (events, seconds) => `${count(events)} events to land${seconds ? `, about ${span(seconds)} left` : ""}`;
/** @type {(text: string | undefined) => string} */
const sentence = (text) => (text ? `${text[0].toUpperCase()}${text.slice(1)}.` : "");

/** @type {(w: Watermark) => void} */
function showWatermark(w) {
  /** @type {(time: string) => number} */
  const behind = (time) => Math.max(0, (Date.parse(w.cell_clock) - Date.parse(time)) / 1000);
  const lag = behind(w.watermark);
  const [worst] = w.held_by;
  byId("watermark").textContent = `${clock(w.watermark)} UTC`;
  showLag(lag);
  if (worst && worst.reason !== "healthy") verdict(`Held back ${span(lag)} by ${name(worst)}: ${worst.reason}`, worst.reason);
  else if (lag > STALL_SECONDS) verdict(`${span(lag)} behind`, "hold");
  else verdict("Keeping up", "healthy");

  // Hundreds can be away at once, so each cause gets one row: that of the host furthest behind.
  const firsts = new Map([...w.held_by].reverse().map((h) => [h.cause, h]));
  const shown = w.held_by.filter((h) => firsts.get(h.cause) === h && (h.reason !== "healthy" || h === worst));
  fill("holders", shown.map((h) => {
    const others = hosts.filter((other) => other.reason === h.reason && other.cause === h.cause && name(other) !== name(h)).length;
    const advice = [h.detail, h.backlog_events ? toLand(h.backlog_events, h.seconds_left) : "", h.remedy];
    return [
      others ? `${name(h)} and ${count(others)} more` : name(h), h.reason, span(behind(h.bound)), h.since ? clock(h.since) : "",
      advice.map(sentence).join(" ").trim() || "Nothing.",
    ];
  }));

  backlogPeak = w.backlog_events ? Math.max(backlogPeak, w.backlog_events) : 0;
  byId("backlog").hidden = !backlogPeak;
  Object.assign(byId("backlog-bar"), { max: backlogPeak || 1, value: backlogPeak - w.backlog_events });
  byId("backlog-text").textContent = `Backlog: ${toLand(w.backlog_events, w.seconds_left)}.`;
}

/** @type {() => void} */
function showHosts() {
  /** @type {Map<string, number>} */
  const totals = new Map();
  for (const h of hosts) totals.set(condition(h), (totals.get(condition(h)) ?? 0) + 1);
  byId("legend").replaceChildren(...[...totals].sort().map(([state, n]) => element("span", `■ ${count(n)} ${state}`, state)));

  const present = hosts.filter((h) => h.reason);
  const grid = byId("hosts");
  grid.className = present.length > 600 ? "many" : "";
  while (grid.children.length > present.length) grid.lastChild?.remove();
  const squares = [...grid.children];
  present.forEach((h, i) => {
    const square = /** @type {HTMLElement} */ (squares[i] ?? grid.appendChild(element("i")));
    const title = `${name(h)}: ${condition(h)}`;
    if (square.title !== title) Object.assign(square, { title, className: condition(h) });
  });

  const wanted = filter.value.trim().toLowerCase();
  const matches = hosts.filter((h) => `${name(h)}: ${condition(h)}`.toLowerCase().includes(wanted));
  byId("found").hidden = !wanted;
  byId("match-count").textContent = matches.length > MAX_MATCHES ? `The first ${MAX_MATCHES} of ${count(matches.length)}.` : `${matches.length} found.`;
  fill("matches", matches.slice(0, wanted ? MAX_MATCHES : 0).map((h) => [name(h), condition(h), count(h.landed_seq), clock(h.bound)]));
}

/** @type {(watermark: string, seconds: number) => Promise<void>} */
async function showWindows(watermark, seconds) {
  const length = seconds * 1000;
  const open = Math.floor(Date.parse(watermark) / length) * length;
  const starts = [0, 1, 2, 3, 4, 5, 6].map((back) => new Date(open - back * length).toISOString());
  // A window from before the cell, or past its retention, has no manifest.
  const replies = await Promise.allSettled(starts.map((start) => /** @type {Promise<Manifest>} */ (get(`v1/windows/${start}?resealed=true`))));
  const manifests = replies.flatMap((reply) => (reply.status === "fulfilled" ? [reply.value] : []));
  // The newest may have sealed since, but the page goes by the one watermark that it shows.
  fill("windows", manifests.map((m) => [clock(m.start), Date.parse(m.start) < open ? "sealed" : "open", count(m.events), count(m.moved), count(m.losses.length)]));
}

/** @type {() => Promise<void>} */
async function refresh() {
  try {
    const status = /** @type {Status} */ (await get("v1/status"));
    showReplicas(status);
    const watermark = /** @type {Watermark} */ (await get("v1/watermark"));
    hosts = /** @type {{hosts: Host[]}} */ (await get("v1/hosts")).hosts;
    showWatermark(watermark);
    showHosts();
    await showWindows(watermark.watermark, status.window_seconds);
    document.body.className = "";
  } catch (error) {
    verdict(`No answer: ${/** @type {Error} */ (error).message}`, "unreachable");
    document.body.className = "stale";
  }
  setTimeout(refresh, 1000);
}

filter.addEventListener("input", showHosts);
byId("hosts").addEventListener("click", (click) => {
  filter.value = /** @type {HTMLElement} */ (click.target).title.split(":")[0];
  showHosts();
});
void refresh();
