// Draws a layout on a canvas, and handles pointing, zooming and panning.

const WIDE_LEFT = 132, NARROW_LEFT = 56, NARROW = 600, PEAK_ROOM = 104, DOUBLE_CLICK_MS = 300;
const AXIS = 22, GAP = 12, SITES_HEIGHT = 500, LINK_HEIGHT = 22, LABEL_HEIGHT = 18, MOST_LINKS = 12, FEW_MOVES = 120;
const TICKS_S = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 14400, 21600, 43200, 86400, 172800, 604800];

function amount(bytes) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log10(bytes || 1) / 3)));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function colourOf(job) {
  const hash = [...job].reduce((sum, letter) => (sum * 10 + letter.codePointAt(0)) % 99991, 0);
  return `hsl(${(hash * 137.508 + 140) % 360} 55% 55%)`;
}

function shortened(pen, text, width) {
  let length = text.length;
  const cut = () => length < text.length ? `${text.slice(0, length)}\u2026` : text;
  while (length > 1 && pen.measureText(cut()).width > width) length--;
  return cut();
}

// A pilot that was given back just ahead of its end is marked with the end that it escaped.
function fateOf({start_s, end_s, end, warned_s, deadline_s}) {
  if (end !== null && end !== "released") return [end, end_s];
  const nearLimit = deadline_s !== null && deadline_s - (end_s ?? deadline_s) < (deadline_s - start_s) / 4;
  return warned_s !== null ? ["preempted", end_s ?? warned_s] : ["expired", nearLimit ? end_s ?? deadline_s : null];
}

class Chart {
  constructor(canvas, {clock, onPoint, onPick}) {
    Object.assign(this, {canvas, clock, view: null, chosen: null, pointed: null, showsAllLinks: false, left: WIDE_LEFT});
    let dragged = 0, picking;
    canvas.addEventListener("wheel", event => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      const [from, to] = this.range(), at = this.timeAt(event.offsetX), factor = Math.exp(event.deltaY / 500);
      this.look(at - (at - from) * factor, at + (to - at) * factor);
    }, {passive: false});
    canvas.addEventListener("pointerdown", () => { dragged = 0; });
    canvas.addEventListener("pointermove", event => {
      if (event.buttons) {
        const [from, to] = this.range(), shift = this.timeAt(0) - this.timeAt(event.movementX);
        dragged += Math.abs(event.movementX);
        return this.look(from + shift, to + shift);
      }
      const box = this.boxAt(event);
      this.point(box?.span.job ?? null);
      onPoint(box, event);
    });
    canvas.addEventListener("pointerleave", event => { this.point(null); onPoint(null, event); });
    canvas.addEventListener("click", event => {
      const job = this.boxAt(event)?.span.job;
      clearTimeout(picking);
      if (dragged < 4 && event.detail < 2) picking = setTimeout(() => onPick(job), DOUBLE_CLICK_MS);
    });
    canvas.addEventListener("dblclick", () => this.look(-Infinity, Infinity));
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.redraw());
    addEventListener("resize", () => this.redraw());
  }

  show(layout) {
    this.layout = layout;
    const weight = layout.sites.reduce((sum, site) => sum + Math.sqrt(site.depth), 0);
    let top = AXIS;
    this.bands = new Map(layout.sites.map(site => {
      const height = Math.min(site.depth * 28, SITES_HEIGHT * Math.sqrt(site.depth) / weight);
      const band = {top, height: Math.max(height, 16), scale: height / site.depth};
      top += Math.max(height, 16) + GAP;
      return [site.name, band];
    }));
    this.linksTop = top;
    this.redraw();
  }

  range() { return this.view ?? [this.layout.start, this.layout.end]; }
  x(time) { return this.left + (time - this.from) * this.pixelsPerSecond; }
  timeAt(x) { return this.from + (x - this.left) / this.pixelsPerSecond; }

  rectangle(box) {
    const band = this.bands.get(box.site), left = this.x(box.start), height = box.size * band.scale;
    return [left, band.top + box.top * band.scale, Math.max(0.5, this.x(box.end) - left), height > 4 ? height - 1 : height];
  }

  boxAt({offsetX, offsetY}) {
    const hit = (box, leastHeight = 1) => {
      const [x, y, width, height] = this.rectangle(box);
      return offsetX >= Math.max(x, this.left) && offsetX <= x + width && offsetY >= y && offsetY <= y + Math.max(leastHeight, height);
    };
    // The highlighted job is drawn thicker than its neighbours, and over them.
    const focus = this.pointed ?? this.chosen, {pieces = [], pilots = []} = this.layout ?? {};
    return pieces.find(piece => piece.span.job === focus && hit(piece, 3)) ?? pieces.find(box => hit(box)) ?? pilots.find(box => hit(box));
  }

  look(from, to) {
    const {start, end} = this.layout, length = Math.max(1, to - from);
    from = Math.max(start, Math.min(from, end - length));
    this.view = length >= end - start ? null : [from, from + length];
    this.redraw();
  }

  point(job) { if (job !== this.pointed) { this.pointed = job; this.redraw(); } }
  choose(job) { this.chosen = job; this.redraw(); }
  redraw() { this.frame ??= requestAnimationFrame(() => { this.frame = null; if (this.layout) this.draw(); }); }

  draw() {
    const {canvas} = this, style = getComputedStyle(canvas), pen = canvas.getContext("2d");
    const links = this.layout.links.slice(0, this.showsAllLinks ? Infinity : MOST_LINKS);
    const width = canvas.clientWidth;
    this.isNarrow = width < NARROW;
    // Where a link's labels have no room beside its bars, they get a line above them.
    const linkHeight = LINK_HEIGHT + (this.isNarrow ? LABEL_HEIGHT : 0), height = Math.ceil(this.linksTop + links.length * linkHeight);
    const floorOf = index => this.linksTop + (index + 1) * linkHeight - 3;
    this.left = this.isNarrow ? NARROW_LEFT : WIDE_LEFT;
    canvas.style.height = `${height}px`;
    canvas.width = width * devicePixelRatio;
    canvas.height = height * devicePixelRatio;
    pen.scale(devicePixelRatio, devicePixelRatio);
    const names = ["ink", "faint", "rule", "pilot", "link", "expired", "preempted", "lost"];
    this.colours = Object.fromEntries(names.map(name => [name, style.getPropertyValue(`--${name}`)]));
    [this.from, this.to] = this.range();
    this.pixelsPerSecond = (width - this.left - (links.length && !this.isNarrow ? PEAK_ROOM : 4)) / (this.to - this.from);
    this.drawLabels(pen, width, height);
    links.forEach((link, index) => this.drawLinkLabels(pen, link, floorOf(index), width));
    pen.beginPath();
    pen.rect(this.left, AXIS, width, height);
    pen.clip();
    this.drawPilotsAndRuns(pen);
    this.drawOutages(pen);
    this.drawMoves(pen);
    links.forEach((link, index) => this.drawLink(pen, link, floorOf(index)));
    canvas.dataset.drawn = this.layout.pieces.length;
  }

  drawLabels(pen, width, height) {
    pen.font = "11px system-ui, sans-serif";
    const widthAt = time => pen.measureText(this.clock(time)).width;
    const room = Math.max(this.isNarrow ? 56 : 90, widthAt(this.from) + 16, widthAt(this.to) + 16);
    const step = TICKS_S.find(each => each * this.pixelsPerSecond > room) ?? 86400 * Math.ceil(room / this.pixelsPerSecond / 86400);
    for (let time = Math.ceil(this.from / step) * step; time <= this.to; time += step) {
      pen.fillStyle = this.colours.rule;
      pen.fillRect(this.x(time), 4, 1, height);
      pen.fillStyle = this.colours.faint;
      if (this.x(time) + 4 + widthAt(time) <= width) pen.fillText(this.clock(time), this.x(time) + 4, 13);
    }
    pen.font = `600 ${this.isNarrow ? 11 : 13}px system-ui, sans-serif`;
    pen.fillStyle = this.colours.ink;
    for (const [name, band] of this.bands) pen.fillText(shortened(pen, name, this.left - 4), 0, band.top + 12);
  }

  drawLinkLabels(pen, link, floor, width) {
    const y = floor - 3 - (this.isNarrow ? LABEL_HEIGHT : 0), peak = `peak ${amount(link.peak)}/s`;
    pen.font = "11px system-ui, sans-serif";
    pen.fillStyle = this.colours.faint;
    const peakLeft = width - pen.measureText(peak).width;
    pen.fillText(shortened(pen, `${link.source} \u2192 ${link.target}`, (this.isNarrow ? peakLeft : this.left) - 8), 0, y);
    pen.fillText(peak, peakLeft, y);
  }

  drawPilotsAndRuns(pen) {
    const visible = box => box.end >= this.from && box.start <= this.to;
    const pilots = this.layout.pilots.filter(visible), focus = this.pointed ?? this.chosen;
    pen.fillStyle = this.colours.pilot;
    for (const pilot of pilots) pen.fillRect(...this.rectangle(pilot));
    pen.font = "600 11px system-ui, sans-serif";
    for (const piece of this.layout.pieces.filter(visible)) {
      const [x, y, width, height] = this.rectangle(piece), run = piece.span, focused = run.job === focus;
      pen.globalAlpha = focus === null || focused ? 1 : 0.18;
      pen.fillStyle = piece.colour ??= colourOf(run.job);
      pen.fillRect(x, y, width, focused ? Math.max(3, height) : height);
      pen.fillStyle = "#fff";
      if ((height > 2 || focused) && width > 4 * run.checkpoints_s.length) {
        // The checkpoint of a move counts after its ranks have stopped, so it is drawn at their end.
        for (const time of run.checkpoints_s) pen.fillRect(Math.min(this.x(time) - 1, x + width - 3), y + height * 0.6, 1.5, Math.max(2, height * 0.4));
      }
      if (height > 13 && width > 8 * run.job.length + 8) pen.fillText(run.job, Math.max(x, this.left) + 4, y + 11);
    }
    pen.globalAlpha = focus === null ? 1 : 0.4;
    for (const pilot of pilots) {
      const [, y, , height] = this.rectangle(pilot), [fate, time] = fateOf(pilot.span);
      pen.fillStyle = this.colours[fate];
      if (time !== null) pen.fillRect(this.x(time) - 1, y, height > 4 ? 3 : 1.5, height);
    }
    pen.globalAlpha = 1;
  }

  drawOutages(pen) {
    pen.fillStyle = this.colours.lost;
    pen.globalAlpha = 0.35;
    for (const {site, start, end} of this.layout.outages) {
      const band = this.bands.get(site);
      if (band) pen.fillRect(this.x(start), band.top - 2, Math.max(2, this.x(end) - this.x(start)), band.height + 4);
    }
    pen.globalAlpha = 1;
  }

  drawMoves(pen) {
    const focus = this.pointed ?? this.chosen, {moves} = this.layout;
    pen.lineWidth = 1.5;
    pen.globalAlpha = focus === null ? 0.55 : 1;
    for (const [from, to] of moves) {
      if (focus === null ? moves.length > FEW_MOVES : from.span.job !== focus) continue;
      const [x0, y0, width, height0] = this.rectangle(from), [x1, y1, , height1] = this.rectangle(to);
      const bend = Math.max(16, (x1 - x0 - width) / 2), start = y0 + height0 / 2, end = y1 + height1 / 2;
      pen.strokeStyle = colourOf(from.span.job);
      pen.beginPath();
      pen.moveTo(x0 + width, start);
      pen.bezierCurveTo(x0 + width + bend, start, x1 - bend, end, x1, end);
      pen.stroke();
    }
    pen.globalAlpha = 1;
  }

  drawLink(pen, link, floor) {
    const {peak} = link;
    pen.fillStyle = this.colours.link;
    pen.globalAlpha = 0.6;
    link.samples.forEach(([time, rate], index) => {
      const left = this.x(index ? link.samples[index - 1][0] : this.layout.start), height = rate / peak * (LINK_HEIGHT - 6);
      pen.fillRect(left, floor - height, this.x(time) - left, height);
    });
    pen.globalAlpha = 1;
  }
}
