// Plots over time. Each line is labelled where it ends.

import {clock, latency, size, soft, svg} from './parts.js';

const [HEIGHT, LEFT, MARGIN, TOP, BOTTOM, LINE] = [230, 62, 64, 32, 208, 13];
const COLOURS = ['#2464b4', '#b46a00', '#66727f'];

function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.min(...values))), high = Math.floor(Math.log10(Math.max(...values))) + 1;
  return {
    ticks: Array.from({length: high - low + 1}, (_, step) => 10 ** (low + step)),
    height: value => (Math.log10(value) - low) / (high - low),
  };
}

// From zero, in steps that are round in the unit shown.
const linear = base => values => {
  const most = Math.max(4, ...values), unit = base ** Math.floor(Math.log(most) / Math.log(base));
  const rough = most / unit / 4, power = 10 ** Math.floor(Math.log10(rough));
  const step = unit * power * [1, 2, 5, 10].find(times => times * power >= rough), steps = Math.ceil(most / step);
  return {ticks: Array.from({length: steps + 1}, (_, at) => at * step), height: value => value / (steps * step)};
};

// A line is broken where nothing was measured for `gap` milliseconds.
export const LATENCY = {scale: logarithmic, show: latency, gap: 3500};
export const HISTORY = {...LATENCY, gap: 121e3};
export const REQUESTS = {scale: linear(10), show: new Intl.NumberFormat('en', {notation: 'compact'}).format, gap: 3500};
export const BYTES = {scale: linear(1024), show: size, gap: 3500};
export const SPACE = {...BYTES, gap: Infinity};

// `series` maps each line's label to a field of the samples.
export function chart(kind, samples, series, events = [], width = 900) {
  const has = (sample, field) => kind.scale === logarithmic ? sample[field] > 0 : sample[field] >= 0;
  const lines = Object.entries(series).map(([label, field], index) => ({
    label, colour: COLOURS[index], points: samples.filter(it => has(it, field)).map(it => [it.unix_ms, it[field]]),
  })).filter(line => line.points.length);
  if (!lines.length) return soft('No requests lately.');
  const {ticks, height} = kind.scale(lines.flatMap(line => line.points.map(([, value]) => value)));
  const right = width - MARGIN, end = samples.at(-1).unix_ms, start = Math.min(samples[0].unix_ms, end - 30e3);
  const x = ms => LEFT + (right - LEFT) * (ms - start) / (end - start);
  const y = value => BOTTOM - (BOTTOM - TOP) * height(value);

  const grid = ticks.flatMap(value => [
    svg('line', {class: 'grid', x1: LEFT, x2: right, y1: y(value), y2: y(value)}),
    svg('text', {x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end'}, kind.show(value)),
  ]);
  const spans = Math.round(width / 225);
  const when = ms => end - start < 12 * 3600e3 ? clock(ms) : `${new Date(ms).toDateString().slice(0, 3)} ${clock(ms).slice(0, 5)}`;
  const times = Array.from({length: spans + 1}, (_, step) => start + (end - start) * step / spans)
    .map(ms => svg('text', {x: x(ms), y: HEIGHT - 4, 'text-anchor': 'middle'}, when(ms)));
  const paths = lines.map(({colour, points}) => {
    const step = ([ms, value], at) => `${ms - points[at - 1]?.[0] < kind.gap ? 'L' : 'M'}${x(ms)},${y(value)}h0`;
    return svg('path', {class: 'series', stroke: colour, d: points.map(step).join('')});
  });
  const ends = lines.map(line => ({...line, x: x(line.points.at(-1)[0]), y: y(line.points.at(-1)[1])}));
  const shown = events.filter(event => event.unix_ms >= start && event.unix_ms <= end);
  return svg('svg', {viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img'}, grid, times, marks(shown, x, width), paths, labels(ends, right));
}

// Labels keep the order of their lines, and move up only as far as they must to stay apart.
function labels(ends, right) {
  let free = BOTTOM;
  return ends.toSorted((a, b) => b.y - a.y).flatMap(({label, colour, x, y}) => {
    const at = Math.min(y, free), text = svg('text', {class: 'label', x: right + 12, y: at + 4}, label);
    free = at - LINE;
    text.style.fill = colour;
    return [svg('line', {class: 'leader', stroke: colour, x1: x, y1: y, x2: right + 10, y2: at}), text];
  });
}

// Events that are close together share a mark. Labels take turns on two rows, and one with no room is
// left to its tooltip.
function marks(events, x, width) {
  const bunches = [];
  for (const event of events.slice(-2000)) {
    if (x(event.unix_ms) - x(bunches.at(-1)?.[0].unix_ms) < 24) bunches.at(-1).push(event);
    else bunches.push([event]);
  }
  const freeFrom = [-Infinity, -Infinity];
  return bunches.map(bunch => {
    const {unix_ms, subject, kind} = bunch.find(it => ['down', 'sidelined'].includes(it.kind)) ?? bunch[0], at = x(unix_ms);
    const label = `${subject} ${kind}${bunch.length > 1 ? ` +${bunch.length - 1}` : ''}`, half = 3.4 * label.length + 4;
    const centre = Math.max(half, Math.min(at, width - half)), row = freeFrom.findIndex(free => free < centre - half);
    if (row >= 0) freeFrom[row] = centre + half;
    const tip = bunch.slice(0, 12).map(it => `${it.subject} ${it.kind}: ${it.detail}`).join('\n');
    return svg('g', {class: `event ${kind}`}, svg('title', {}, tip),
      svg('line', {x1: at, x2: at, y1: row === 0 ? 14 : 27, y2: BOTTOM}),
      row >= 0 && svg('text', {x: centre, y: 10 + LINE * row, 'text-anchor': 'middle'}, label));
  });
}
