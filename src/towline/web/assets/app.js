// The lists and a job's page. Users' text enters the page only as text nodes.

const REFRESH_MS = 3000, SLOW_MS = 4000, PAGE_ROWS = 100, MOST_ENSEMBLES = 6, MOST_BEHIND = 5, MOST_SICK = 3;
const NO_SERVER = "The page's server does not answer. If `towline web` has ended, run it again and open the address that it prints.";
const NO_LEADER = "No coordinator answers. A new leader takes a few seconds. If this lasts, coordinators are cut off or have stopped: "
  + "jobs pause, and go on by themselves once those are back. `towline doctor` says which.";
const FREE_TEXT = ["", "Name", "Ensemble", "User", "Members", "Mean time lost", "Last output", "Where or why"];
const STATES = ["running", "starting", "paused", "queued", "completed", "failed", "cancelled"];
const byId = id => document.getElementById(id);
const standalone = JSON.parse(byId("data").textContent);
let timeline = null, jobs = new Map(), runsByJob = new Map(), placements = new Map();
let updatedAt = null, askedAt = null, failure = "", order = {column: "Job", sign: -1}, page = 0;

function element(tag, content, properties = {}) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...[content].flat());
  return made;
}

// Changes only the nodes that differ, so that a selection, the focus and a click under way outlive a refresh.
function update(parent, wanted) {
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (old.isEqualNode(node)) return;
    else if (old.cloneNode().isEqualNode(node.cloneNode()) && old.nodeType === Node.ELEMENT_NODE) update(old, [...node.childNodes]);
    else old.replaceWith(node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function put(id, content) {
  update(byId(id), [...element("div", content).childNodes]);
}

function notice(id, text) {
  put(id, text);
  byId(id).hidden = !text;
}

// A row is known by its first cell, and stays the same node when others come and go around it.
function fillTable(id, headers, rows) {
  const labels = headers.map(header => header.value ?? header), table = byId(id);
  const row = (tag, cells) => element("tr", cells.map((cell, index) => {
    const made = element(tag, cell === "" ? [] : cell);
    made.dataset.label = labels[index];
    if (FREE_TEXT.includes(labels[index]) && made.textContent.length > 16) made.className = "long";
    return made;
  }));
  const wanted = [...(rows.length ? [row("th", headers)] : []), ...rows.map(cells => row("td", cells))];
  const keyOf = made => made.firstChild.tagName === "TH" ? null : made.firstChild.textContent;
  const kept = groupBy(table.children, keyOf), keys = new Set(wanted.map(keyOf));
  for (const old of [...table.children]) if (!keys.has(keyOf(old))) old.remove();
  wanted.forEach((made, index) => {
    const old = kept.get(keyOf(made))?.shift();
    if (old) update(old, [...made.childNodes]);
    if (table.children[index] !== (old ?? made)) table.insertBefore(old ?? made, table.children[index] ?? null);
  });
  while (table.children.length > wanted.length) table.lastChild.remove();
  fit(table.parentNode);
}

function fit(frame) {
  const top = scrollY;
  frame.classList.remove("cards");
  if (frame.classList.toggle("cards", frame.scrollWidth > frame.clientWidth) && scrollY !== top) scrollTo(scrollX, top);
}

const fitAll = () => document.querySelectorAll(".wide").forEach(fit);
const counted = (count, word) => `${count} ${word}${count === 1 ? "" : "s"}`;
const jobLink = id => element("a", id, {href: `#job/${encodeURIComponent(id)}`});
const tally = countOf => STATES.filter(countOf).map(state => element("span", `${countOf(state)} ${state}`, {className: state}));

function duration(seconds) {
  const whole = Math.floor(Math.max(0, seconds)), minutes = Math.floor(whole / 60);
  const pair = (large, unit, small, rest) => `${large}${unit}` + (small ? ` ${small}${rest}` : "");
  if (minutes >= 60) return pair(Math.floor(minutes / 60), "h", minutes % 60, "m");
  return minutes ? pair(minutes, "m", whole % 60, "s") : `${whole}s`;
}

function clock(seconds) {
  if (timeline.origin === null) return duration(seconds);
  const date = new Date((timeline.origin + seconds) * 1000), today = date.toDateString() === new Date().toDateString();
  const time = {hour: "2-digit", minute: "2-digit", hourCycle: "h23"};
  return date.toLocaleString([], today ? {...time, second: "2-digit"} : {...time, month: "short", day: "numeric"});
}

function placement(run) {
  const sites = groupBy(placements.get(run) ?? [], piece => piece.site);
  return [...sites].map(([site, pieces]) => `${site} ${pieces.reduce((sum, piece) => sum + run.pilots[piece.pilot.span.id], 0)}`).join(" + ");
}

const placedAt = run => (placements.get(run) ?? []).map(piece => piece.site);

function nameOf(job) {
  return job ? job.name + (job.member === null ? "" : `, member ${job.member}`) : "";
}

function describe({span}) {
  const times = `${clock(span.start_s)} to ${span.end_s === null ? "now" : clock(span.end_s)}` + (span.end ? `: ${span.end}` : "");
  if (span.job) return `Job ${span.job} ${nameOf(jobs.get(span.job))}, epoch ${span.epoch}\n${placement(span)}\n${times}`;
  const deadline = span.deadline_s === null ? "" : `\nWall limit at ${clock(span.deadline_s)}`;
  return `Pilot ${span.id}: ${counted(span.nodes, "node")}, ${counted(span.slots, "slot")}\n${times}${deadline}`;
}

const chart = new Chart(byId("chart"), {
  clock,
  onPick(job) { location.hash = jobs.has(job) ? `job/${encodeURIComponent(job)}` : ""; },
  onPoint(box, event) {
    const tip = Object.assign(byId("tip"), {hidden: !box, textContent: box ? describe(box) : ""});
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 24)}px`;
    tip.style.top = `${event.clientY + 14}px`;
  },
});

async function get(path) {
  askedAt = performance.now();
  const response = await fetch(path).catch(() => null);
  askedAt = null;
  if (!response) throw new Error(NO_SERVER);
  if (!response.ok) throw new Error((response.status === 503 ? `${NO_LEADER}\n` : "") + await response.text());
  return response.json();
}

const movesOf = job => job.moves ?? Math.max(0, (runsByJob.get(job.id) ?? []).length - 1);
const tookS = job => job.ended_s === null ? null : job.ended_s - job.submitted_s;

function whereOrWhy(job) {
  const run = runsByJob.get(job.id)?.find(each => each.end_s === null);
  const slowdown = job.slowdown ? `, ${job.slowdown.toFixed(1)} times slower for spanning` : "";
  return job.reason ?? (run ? placement(run) + slowdown : "");
}

// Each column's value for sorting, and its cell.
const COLUMNS = {
  "Job": [job => job.index, job => jobLink(job.id)],
  "Name": [job => job.name, job => job.name + (job.leg ? `, leg ${job.leg}` : "")],
  "Member": [job => job.member ?? -1, job => job.member ?? ""],
  "User": [job => job.user],
  "State": [job => job.state, job => element("span", job.state, {className: job.state})],
  "Ranks": [job => job.ranks],
  "Moves": [movesOf],
  "Submitted": [job => job.submitted_s, job => clock(job.submitted_s)],
  "Took": [job => tookS(job) ?? -1, job => tookS(job) === null ? "" : duration(tookS(job))],
  "Work done": [job => job.spent?.work_s ?? 0, ({spent}) => spent ? [timeBar(spent), duration(spent.work_s)] : ""],
  "Time lost": [({spent}) => spent ? spent.age_s - spent.work_s : 0, ({spent}) => spent ? lostInShort(spent) : ""],
  "Last output": [job => job.last_output?.at ?? 0, lastOutput],
  "Where or why": [whereOrWhy],
};

function matchingJobs() {
  const {matches, nearness} = readFilter(byId("filter").value), [valueOf] = COLUMNS[order.column];
  const textOf = job => {
    const waits = ["queued", "paused"].includes(job.state) ? "waiting" : "";
    const last = runsByJob.get(job.id)?.reduce((newest, run) => run.epoch > newest.epoch ? run : newest);
    const where = `${whereOrWhy(job)} ${job.ended_s !== null && last ? placedAt(last).join(" ") : ""}`;
    return `${job.name} ${job.first_name ?? ""} ${job.user} ${job.state} ${waits} ${job.lag ? "behind" : ""} ${where}`.toLowerCase();
  };
  const compare = (a, b) => (a > b) - (a < b);
  return [...jobs.values()].filter(job => matches(job, textOf))
    .sort((a, b) => nearness(b) - nearness(a) || order.sign * compare(valueOf(a), valueOf(b)) || b.index - a.index);
}

function showJobs() {
  const matching = matchingJobs(), pages = Math.ceil(matching.length / PAGE_ROWS);
  page = Math.max(0, Math.min(page, pages - 1));
  const shown = matching.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS);
  const arrow = column => column !== order.column ? "" : order.sign > 0 ? " \u2191" : " \u2193";
  fillTable("jobs", Object.keys(COLUMNS).map(column => element("button", column + arrow(column), {value: column})),
    shown.map(job => Object.values(COLUMNS).map(([valueOf, cellOf = valueOf]) => cellOf(job))));
  const uses = new Set(shown.flatMap(job => job.spent ? usesOf(job.spent) : []));
  put("uses", Object.keys(USE_WORDS).filter(use => uses.has(use)).map(use => swatch(use, USE_WORDS[use])));
  const range = `${page * PAGE_ROWS + 1} to ${page * PAGE_ROWS + shown.length} of ${matching.length}`;
  put("more", pages > 1 ? range : pages ? "" : "No jobs.");
  byId("previous").hidden = page === 0;
  byId("next").hidden = page >= pages - 1;
}

function showEnsembles() {
  const isGoing = ({counts, goes_on}) => goes_on || STATES.slice(0, 4).some(state => counts[state]);
  const newest = timeline.ensembles.toReversed(), going = newest.filter(isGoing);
  const ended = newest.filter(each => !isGoing(each)).slice(0, Math.max(0, MOST_ENSEMBLES - going.length));
  const end = ({ends_in_s, held}) => held ? `not while ${counted(held, "member")} ${held === 1 ? "is" : "are"} held`
    : ends_in_s === null ? "not known yet" : `in about ${duration(ends_in_s)}, at ${clock(timeline.now_s + ends_in_s)}`;
  fillTable("ensembles", ["Jobs", "Ensemble", "User", "Members", "Mean time lost", "Ends"], [...going, ...ended].map(each => [
    element("button", `${each.first}-${each.last}`, {title: "List these jobs"}), each.name, each.user,
    tally(state => each.counts[state]).flatMap((span, index) => index ? [", ", span] : [span]), losses(each).join(", "),
    isGoing(each) ? end(each) : "has ended",
  ]));
  const older = newest.length - going.length - ended.length;
  notice("older-ensembles", older ? `${counted(older, "older ensemble")} not shown. The list of jobs has all members.` : "");
}

function showBehind() {
  const lags = timeline.ensembles.toReversed().map(each => each.behind.filter(lag => jobs.has(lag.job)));
  for (const lag of lags.flat()) jobs.get(lag.job).lag = lag;
  // Each ensemble gets its share of the rows.
  const most = Math.ceil(MOST_BEHIND / lags.filter(some => some.length).length), count = lags.flat().length;
  const shown = lags.flatMap(some => some.slice(0, most)).slice(0, 2 * MOST_BEHIND);
  byId("lagging").hidden = !count;
  byId("all-behind").hidden = shown.length === count;
  put("behind-title", `${counted(count, "member")} behind or standing still`);
  fillTable("behind", ["Job", "Name", "Work done", "Behind by", "Main cause", "Now", "Last output"], shown.map(lag => lagCells(jobs.get(lag.job))));
}

function notesOf(site) {
  const sick = Object.entries(site.sick_nodes), more = sick.length - MOST_SICK;
  const named = sick.slice(0, MOST_SICK).map(([host, why]) => `node ${host} is sick: ${why}`);
  return [site.problem, ...named, more > 0 && `${counted(more, "more node")} too`, site.bottleneck].filter(Boolean).join("; ");
}

function showSites(sites) {
  const isDown = site => !site.reachable && !site.awaited, down = sites.filter(isDown).map(site => site.name);
  notice("unreachable", down.length ? `Out of reach: ${down.join(", ")}. Jobs there stand still once their lease has run out.` : "");
  fillTable("sites", ["Site", "State", "Pilots", "Queued", "Slots busy", "Goodput", "Stored", "Sent", ""], sites.map(site => [
    site.name, isDown(site) ? element("span", "unreachable", {className: "failed"}) : !site.reachable ? "reconnecting" : site.draining ? "draining" : "up",
    site.pilots_running, site.pilots_queued, `${site.slots_busy} of ${site.slots}`,
    site.granted_slot_s ? (site.useful_slot_s / site.granted_slot_s).toFixed(2) : "",
    ...[site.stored_bytes, site.sent_bytes].map(bytes => site.is_storage_known ? amount(bytes) : "unknown"), notesOf(site),
  ]));
}

// Unlike decodeURIComponent, this takes any text.
const chosenJob = () => location.hash.startsWith("#job/") && new URLSearchParams(`id=${location.hash.slice(5)}`).get("id") || null;

async function showJobPage() {
  const id = chosenJob();
  chart.choose(id);
  if (byId("job").dataset.id !== id) byId("job").hidden = true;
  byId("lists").hidden = jobs.has(id) || !byId("job").hidden;
  if (id === null) return fitAll();
  const {status, story} = standalone ? {status: jobs.get(id)} : await get(`jobs/${encodeURIComponent(id)}`);
  if (id !== chosenJob()) return;
  if (!status) throw new Error(`There is no job ${id}.`);
  put("job-title", [
    `Job ${id}: ${nameOf(status)} (${status.user}), ${counted(status.ranks, "rank")}`, element("span", status.state, {className: status.state})]);
  put("job-reason", status.reason ?? "");
  put("job-progress", progressOf({...status, lag: jobs.get(id)?.lag}));
  fillTable("story", ["When", "Epoch", "What", ""], story?.map(line => [clock(line.at - timeline.origin), line.epoch ?? "", line.kind, line.text])
    ?? (runsByJob.get(id) ?? []).map(run => [
      clock(run.start_s), run.epoch, "ran",
      `${placement(run)} for ${duration((run.end_s ?? timeline.now_s) - run.start_s)}, ${counted(run.checkpoints_s.length, "checkpoint")}. ${run.end}`,
    ]));
  if (byId("job").hidden) {
    Object.assign(byId("job"), {hidden: false}).dataset.id = id;
    byId("lists").hidden = true;
    fitAll();
    byId("job-title").scrollIntoView({block: "center"});
  }
}

function show(overview) {
  timeline = overview.timeline;
  updatedAt = performance.now();
  jobs = new Map(timeline.jobs.map((job, index) => [job.id, {...job, index}]));
  runsByJob = groupBy(timeline.runs, run => run.job);
  put("title", timeline.title);
  const byState = groupBy(timeline.jobs.filter(job => job.is_present !== false), job => job.state);
  put("tally", tally(state => byState.get(state)?.length));
  chart.show(layOut(timeline));
  placements = groupBy(chart.layout.pieces, piece => piece.span);
  byId("other-links").hidden = chart.layout.links.length <= MOST_LINKS;
  put("link-count", `Show all ${chart.layout.links.length} links, not only the ${MOST_LINKS} busiest`);
  showEnsembles();
  showBehind();
  showSites(overview.sites);
  showJobs();
}

function showProblem() {
  const ageMs = standalone || updatedAt === null ? 0 : performance.now() - updatedAt;
  const isSlow = askedAt !== null && performance.now() - askedAt > SLOW_MS;
  const age = ageMs > (isSlow ? 0 : REFRESH_MS + 2 * SLOW_MS) ? `Last updated ${duration(ageMs / 1000)} ago.` : "";
  notice("problem", [age, failure || (isSlow ? NO_LEADER : "")].filter(Boolean).join(" "));
}

async function reporting(work) {
  failure = await work().then(() => "", error => error.message);
  showProblem();
}

async function refresh() {
  await reporting(async () => {
    if (!document.hidden || !timeline) show(standalone ? {timeline: standalone, sites: []} : await get("overview"));
    await showJobPage();
  });
  if (!standalone) setTimeout(refresh, REFRESH_MS);
}

function turnTo(number) {
  page = number;
  showJobs();
}

function listJobs(filter, column) {
  if (location.hash) location.hash = "lists";
  byId("lists").hidden = false;
  byId("filter").value = filter;
  order = {column, sign: 1};
  turnTo(0);
  byId("filter").scrollIntoView();
}

byId("filter").addEventListener("input", () => turnTo(0));
byId("all-behind").addEventListener("click", () => listJobs("behind", "Work done"));
byId("ensembles").addEventListener("click", ({target}) => target.tagName === "BUTTON" && listJobs(`job ${target.textContent}`, "Job"));
byId("previous").addEventListener("click", () => turnTo(page - 1));
byId("next").addEventListener("click", () => turnTo(page + 1));
byId("jobs").addEventListener("click", ({target}) => {
  if (target.tagName !== "BUTTON") return;
  order = {column: target.value, sign: target.value === order.column ? -order.sign : 1};
  turnTo(0);
});
byId("all-links").addEventListener("change", ({target}) => {
  chart.showsAllLinks = target.checked;
  chart.redraw();
});
addEventListener("hashchange", () => reporting(showJobPage));
addEventListener("resize", fitAll);
setInterval(showProblem, 1000);
refresh();
