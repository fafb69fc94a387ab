// What the pages are made of. Text only ever enters the page as text, never as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(child => child !== null && child !== false));
  return element;
}
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const card = (kind, title, ...children) => html('section', {class: kind}, html('h2', {}, title), ...children);
export const soft = text => html('p', {class: 'soft'}, text);
export const link = (kind, name) => html('a', {href: `#/${kind}/${encodeURIComponent(name)}`}, name);
export const figures = pairs => html('div', {class: 'figures'},
  pairs.map(([label, value]) => html('div', {}, html('b', {}, value), html('span', {class: 'soft'}, label))));

export function table(header, rows, whenEmpty) {
  const row = (tag, cells) => html('tr', {}, cells.map(cell => html(tag, {}, cell)));
  return rows.length ? html('table', {}, row('th', header), rows.map(cells => row('td', cells))) : soft(whenEmpty);
}

const round = number => Number(number.toPrecision(3));
export const number = count => count.toLocaleString('en');
export const clock = ms => new Date(ms).toTimeString().slice(0, 8);
export const latency = us => !us ? '–' : us < 1e3 ? `${us} µs` : us < 1e6 ? `${round(us / 1e3)} ms` : `${round(us / 1e6)} s`;
export const duration = s => s < 120 ? `${s} s` : s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;

export function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${round(bytes / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

export const diskTail = node => Math.max(node.disk.read_p99_us, node.disk.write_p99_us);
const median = values => values.toSorted((a, b) => a - b)[values.length >> 1] ?? 0;

// Shades are multiples of the median disk, so that one sick disk stands out among fast disks and slow
// ones alike. The floor keeps the noise of disks in memory from looking like sickness.
const SHADES = [1.5, 3, 6, 15, 50];
const FLOOR_US = 250;

export function heatMap(nodes) {
  const usual = Math.max(FLOOR_US, median(nodes.map(diskTail).filter(Boolean)));
  const density = nodes.length <= 36 ? 'few' : nodes.length <= 400 ? 'medium' : 'many';
  const cell = node => {
    const tail = diskTail(node), isDown = node.state === 'down';
    const heat = tail && !isDown ? `heat${SHADES.filter(times => tail > times * usual).length}` : '';
    return html('a', {
      class: `cell ${node.state} ${heat}`,
      href: link('node', node.name).hash,
      title: `${node.name} on ${node.host}: ${node.state}, p99 ${latency(tail)}`,
    }, density === 'few' && `${node.name}\n${isDown ? 'down' : latency(tail)}`);
  };
  const racks = [...Map.groupBy(nodes, node => node.rack)].sort(([a], [b]) => a.localeCompare(b, 'en', {numeric: true}));
  const key = (kind, text) => html('span', {}, html('i', {class: `cell ${kind}`}), text);
  return [
    html('div', {class: `racks ${density}`},
      racks.map(([rack, members]) => html('div', {class: members.length > 60 ? 'rack long' : 'rack'}, rack,
        html('div', {class: 'cells'}, members.map(cell))))),
    html('div', {class: 'legend'},
      SHADES.map((times, shade) => key(`heat${shade}`, `to ${latency(Math.round(times * usual))}`)),
      key(`heat${SHADES.length}`, 'slower'), key('lagging', 'lagging'), key('sidelined', 'sidelined'), key('down', 'down')),
  ];
}

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [900, 230, 52, 850, 32, 208];
const COLOURS = ['#8a97a5', '#2464b4', '#b46a00'];
const MAX_GAP_MS = 3500;

// Latency on a logarithmic scale. `series` maps each line's label to a field of the samples.
export function chart(samples, series, events) {
  const values = samples.flatMap(sample => Object.values(series).map(field => sample[field])).filter(Boolean);
  if (!values.length) return soft('No requests lately.');
  const end = samples.at(-1).unix_ms, start = Math.min(samples[0].unix_ms, end - 30e3);
  const low = Math.floor(Math.log10(Math.min(...values))), high = Math.floor(Math.log10(Math.max(...values))) + 1;
  const x = ms => LEFT + (RIGHT - LEFT) * (ms - start) / (end - start);
  const y = us => BOTTOM - (BOTTOM - TOP) * (Math.log10(us) - low) / (high - low);

  const decades = Array.from({length: high - low + 1}, (_, step) => 10 ** (low + step)).flatMap(us => [
    svg('line', {class: 'grid', x1: LEFT, x2: RIGHT, y1: y(us), y2: y(us)}),
    svg('text', {x: LEFT - 6, y: y(us) + 4, 'text-anchor': 'end'}, latency(us)),
  ]);
  const times = [0, 1, 2, 3, 4].map(step => start + (end - start) * step / 4)
    .map(ms => svg('text', {x: x(ms), y: HEIGHT - 4, 'text-anchor': 'middle'}, clock(ms)));
  const lines = Object.entries(series).flatMap(([label, field], index) => {
    const points = samples.filter(sample => sample[field]);
    const step = (point, at) => (point.unix_ms - points[at - 1]?.unix_ms < MAX_GAP_MS ? 'L' : 'M') +
      `${x(point.unix_ms)},${y(point[field])}`;
    const legend = svg('text', {x: RIGHT + 6, y: BOTTOM - 8 - 16 * index}, label);
    legend.style.fill = COLOURS[index];
    return [svg('path', {class: 'series', stroke: COLOURS[index], d: points.map(step).join('')}), legend];
  });
  const shown = events.filter(event => event.unix_ms >= start && event.unix_ms <= end);
  return svg('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img'}, decades, times, marks(shown, x), lines);
}

// Labels take turns on two rows. One with no room is left to its tooltip.
function marks(events, x) {
  const freeFrom = [0, 0];
  return events.slice(-100).map(event => {
    const at = x(event.unix_ms), label = `${event.subject} ${event.kind}`, half = 3.2 * label.length;
    const centre = Math.min(at, WIDTH - half), row = freeFrom.findIndex(free => free < centre - half);
    if (row >= 0) freeFrom[row] = centre + half;
    return svg('g', {class: `event ${event.kind}`}, svg('title', {}, `${label}: ${event.detail}`),
      svg('line', {x1: at, x2: at, y1: row === 0 ? 14 : 27, y2: BOTTOM}),
      row >= 0 && svg('text', {x: centre, y: 10 + 13 * row, 'text-anchor': 'middle'}, label));
  });
}
