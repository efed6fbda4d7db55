// Shows what a job's time has gone to, and what it has last printed.

const USE_WORDS = JSON.parse(document.getElementById("words").textContent);

const timeOf = (spent, use) => (use === "work" ? spent.work_s : spent.lost_s[use]) ?? 0;
const usesOf = spent => Object.keys(USE_WORDS).filter(use => timeOf(spent, use) >= 1);
const timeIn = (spent, use) => `${duration(timeOf(spent, use))} ${USE_WORDS[use]}`;
const swatch = (use, text) => element("span", [element("i", [], {className: `use-${use}`}), text]);

function timeBar(spent) {
  return element("span", usesOf(spent).map(use => {
    const part = element("i", [], {className: `use-${use}`, title: timeIn(spent, use)});
    part.style.width = `${(100 * timeOf(spent, use) / spent.age_s).toFixed(1)}%`;
    return part;
  }), {className: "bar"});
}

// Of a job's account or an ensemble's, the greatest first.
const losses = spent => usesOf(spent).filter(use => use !== "work").sort((a, b) => timeOf(spent, b) - timeOf(spent, a)).map(use => timeIn(spent, use));

function lostInShort(spent) {
  const [worst, next] = losses(spent);
  return next ? `${duration(spent.age_s - spent.work_s)} (${worst})` : worst ?? "";
}

function present({spent, lag}) {
  if (lag?.silent_s && spent.now === "work") return element("span", `silent for ${duration(lag.silent_s)}`, {className: "paused"});
  const className = {work: "completed", outage: "failed", stuck: "failed"}[spent.now] ?? "queued";
  return element("span", `${USE_WORDS[spent.now]} for ${duration(spent.now_for_s)}`, {className});
}

function lastOutput({last_output: output, spent}) {
  if (!output) return [];
  const when = spent?.now ? `${duration(output.age_s)} ago` : clock(output.at - timeline.origin);
  return [element("span", `${when} `, {className: "hint"}), element("samp", output.text)];
}

function lagCells(job) {
  const {spent, lag} = job;
  return [
    jobLink(job.id), nameOf(job), [timeBar(spent), duration(spent.work_s)],
    lag.behind_s ? duration(lag.behind_s) : lag.overdue_s ? `${duration(lag.overdue_s)} overdue` : "",
    lag.cause ? timeIn(spent, lag.cause) : "", present(job), lastOutput(job),
  ];
}

function progressOf(job) {
  const {spent, lag} = job;
  if (!spent) return [];
  const behind = lag?.behind_s ? `, which is ${duration(lag.behind_s)} behind the leading quarter of its ensemble` : "";
  return [
    element("p", [`${duration(spent.work_s)} of work in ${duration(spent.age_s)}${behind}. `, ...spent.now ? ["Now ", present(job), "."] : []]),
    timeBar(spent),
    element("p", usesOf(spent).map(use => swatch(use, timeIn(spent, use))), {className: "legend"}),
    element("p", job.last_output ? ["Last output: ", ...lastOutput(job)] : []),
  ];
}
