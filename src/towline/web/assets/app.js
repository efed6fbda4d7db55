// The lists and a job's page. Users' text enters the page only as text nodes.

const REFRESH_MS = 3000, MOST_ROWS = 200;
const STATES = ["running", "starting", "paused", "queued", "completed", "failed", "cancelled"];
const byId = id => document.getElementById(id);
const standalone = JSON.parse(byId("data").textContent);
let timeline = null, jobs = new Map(), runsByJob = new Map();

function element(tag, content, properties = {}) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...[content].flat());
  return made;
}

function fillTable(id, headers, rows) {
  const row = (tag, cells) => element("tr", cells.map(cell => element(tag, cell)));
  byId(id).replaceChildren(...(rows.length ? [row("th", headers)] : []), ...rows.map(cells => row("td", cells)));
}

function duration(seconds) {
  const whole = Math.round(seconds), minutes = Math.floor(whole / 60);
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
  const sites = groupBy(chart.layout.pieces.filter(piece => piece.span === run), piece => piece.site);
  return [...sites].map(([site, pieces]) => `${site} ${pieces.reduce((sum, piece) => sum + run.pilots[piece.pilot.span.id], 0)}`).join(" + ");
}

function describe({span}) {
  const times = `${clock(span.start_s)} to ${span.end_s === null ? "now" : clock(span.end_s)}` + (span.end ? `: ${span.end}` : "");
  if (span.job) return `Job ${span.job} ${jobs.get(span.job)?.name ?? ""}, epoch ${span.epoch}\n${placement(span)}\n${times}`;
  const deadline = span.deadline_s === null ? "" : `\nWall limit at ${clock(span.deadline_s)}`;
  return `Pilot ${span.id}: ${span.nodes} nodes, ${span.slots} slots\n${times}${deadline}`;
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
  const response = await fetch(path);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showJobs() {
  const words = byId("filter").value.toLowerCase().split(/\s+/);
  const matching = timeline.jobs.filter(job => {
    const text = `${job.id} ${job.name} ${job.user} ${job.state}`.toLowerCase();
    return words.every(word => text.includes(word));
  });
  fillTable("jobs", ["Job", "Name", "User", "State", "Ranks", "Moves", "Submitted", "Took"], matching.slice(0, MOST_ROWS).map(job => [
    element("a", job.id, {href: `#job/${encodeURIComponent(job.id)}`}), job.name, job.user,
    element("span", job.state, {className: job.state}), job.ranks, Math.max(0, (runsByJob.get(job.id) ?? []).length - 1),
    clock(job.submitted_s), job.ended_s === null ? "" : duration(job.ended_s - job.submitted_s),
  ]));
  byId("more").textContent = matching.length > MOST_ROWS ? `and ${matching.length - MOST_ROWS} more: use the filter.` : matching.length ? "" : "No jobs.";
}

async function showJobPage() {
  const id = location.hash.startsWith("#job/") ? decodeURIComponent(location.hash.slice(5)) : null;
  chart.choose(id);
  byId("job").hidden = id === null;
  byId("lists").hidden = id !== null;
  if (id === null) return;
  const {status, story} = standalone ? {status: jobs.get(id)} : await get(`jobs/${encodeURIComponent(id)}`);
  if (!status) throw new Error(`There is no job ${id}.`);
  byId("job-title").replaceChildren(
    `Job ${id}: ${status.name} (${status.user}), ${status.ranks} ranks, `, element("span", status.state, {className: status.state}));
  byId("job-reason").textContent = status.reason ?? "";
  fillTable("story", ["When", "Epoch", "What", ""], story?.map(line => [clock(line.at - timeline.origin), line.epoch ?? "", line.kind, line.text])
    ?? (runsByJob.get(id) ?? []).map(run => [
      clock(run.start_s), run.epoch, "ran",
      `${placement(run)} for ${duration((run.end_s ?? timeline.now_s) - run.start_s)}, ${run.checkpoints_s.length} checkpoints. ${run.end}`,
    ]));
}

function show(overview) {
  timeline = overview.timeline;
  jobs = new Map(timeline.jobs.map(job => [job.id, job]));
  runsByJob = groupBy(timeline.runs, run => run.job);
  byId("title").textContent = timeline.title;
  const byState = groupBy(timeline.jobs, job => job.state);
  byId("tally").replaceChildren(...STATES.filter(state => byState.has(state))
    .map(state => element("span", `${byState.get(state).length} ${state}`, {className: state})));
  chart.show(layOut(timeline));
  fillTable("sites", ["Site", "State", "Pilots", "Queued", "Slots busy", "Goodput", "Stored", "Sent", ""], overview.sites.map(site => [
    site.name, site.reachable ? site.draining ? "draining" : "up" : element("span", "unreachable", {className: "failed"}),
    site.pilots_running, site.pilots_queued, `${site.slots_busy} of ${site.slots}`,
    site.granted_slot_s ? (site.useful_slot_s / site.granted_slot_s).toFixed(2) : "",
    amount(site.stored_bytes), amount(site.sent_bytes), site.problem ?? "",
  ]));
  showJobs();
}

async function reporting(work) {
  const problem = await work().then(() => "", error => error.message);
  Object.assign(byId("problem"), {hidden: !problem, textContent: problem});
}

async function refresh() {
  await reporting(async () => {
    if (!document.hidden || !timeline) show(standalone ? {timeline: standalone, sites: []} : await get("overview"));
    await showJobPage();
  });
  if (!standalone) setTimeout(refresh, REFRESH_MS);
}

byId("filter").addEventListener("input", showJobs);
addEventListener("hashchange", () => reporting(showJobPage));
refresh();
