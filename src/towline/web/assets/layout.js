"use strict";
// Turns a timeline into boxes. Across is time in seconds, and down is slots within a site.

function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    groups.has(key) ? groups.get(key).push(item) : groups.set(key, [item]);
  }
  return groups;
}

// Gives each box the first gap that is free when it starts, and returns the depth that they need together.
function stack(boxes) {
  let live = [], depth = 0;
  for (const box of boxes.sort((a, b) => a.start - b.start || b.size - a.size)) {
    live = live.filter(other => other.end > box.start);
    let index = 0;
    for (box.top = 0; index < live.length && live[index].top < box.top + box.size; index++) {
      box.top = live[index].top + live[index].size;
    }
    live.splice(index, 0, box);
    depth = Math.max(depth, box.top + box.size);
  }
  return depth;
}

function layOut(timeline) {
  const box = (span, size) => ({span, size, start: span.start_s, end: span.end_s ?? timeline.now_s});
  const pilots = new Map(timeline.pilots.map(span => [span.id, {...box(span, span.slots), site: span.site}]));
  const bySite = groupBy(pilots.values(), pilot => pilot.site);
  const sites = Object.keys(timeline.sites).map(name => ({name, depth: stack(bySite.get(name) ?? []) || 1}));
  const pieces = timeline.runs.flatMap(run => Object.entries(run.pilots)
    .filter(([id]) => pilots.has(id))
    .map(([id, ranks]) => ({...box(run, ranks), pilot: pilots.get(id), site: pilots.get(id).site})));
  for (const [pilot, inside] of groupBy(pieces, piece => piece.pilot)) {
    const scale = Math.min(1, pilot.size / stack(inside));
    for (const piece of inside) {
      piece.top = pilot.top + piece.top * scale;
      piece.size *= scale;
    }
  }
  const runs = groupBy(pieces, piece => piece.span), moves = [];
  for (const spans of groupBy(runs.keys(), run => run.job).values()) {
    spans.sort((a, b) => a.epoch - b.epoch);
    for (let index = 1; index < spans.length; index++) {
      const from = runs.get(spans[index - 1]), to = runs.get(spans[index]);
      for (let k = 0; k < Math.max(from.length, to.length); k++) moves.push([from[k % from.length], to[k % to.length]]);
    }
  }
  const start = [...timeline.pilots.map(each => each.start_s), ...timeline.jobs.map(each => each.submitted_s)]
    .reduce((a, b) => Math.min(a, b), timeline.now_s);
  const links = timeline.links.map(link => ({...link, peak: link.samples.reduce((most, [, rate]) => Math.max(most, rate), 0)}))
    .filter(link => link.peak > 0).sort((a, b) => b.peak - a.peak);
  const outages = timeline.outages.map(span => ({...box(span, 0), site: span.site}));
  return {sites, pilots: [...pilots.values()], pieces, moves, links, outages, start, end: Math.max(timeline.now_s, start + 1)};
}
