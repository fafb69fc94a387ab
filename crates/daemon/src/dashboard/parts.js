// What the pages are made of. Text only ever enters the page as text, never as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(child => child !== null && child !== false));
  return element;
}
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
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

// The scale is fixed, so a colour means the same in any cluster and at any time. Red is kept for down.
const SHADES_US = [500, 2000, 5000, 20000, 100000];

export const cells = (nodes, isLabelled = false) => html('div', {class: 'cells'}, nodes.map(node => {
  const tail = diskTail(node), isDown = node.state === 'down';
  const heat = tail && !isDown ? `heat${SHADES_US.filter(limit => tail > limit).length}` : '';
  return html('a', {
    class: `cell ${node.in_maintenance ? 'maintenance' : node.state} ${heat}`,
    href: link('node', node.name).hash,
    title: `${node.name} on ${node.host}: ${node.in_maintenance ? 'in maintenance' : node.state}, p99 ${latency(tail)}`,
  }, isLabelled && `${node.name}\n${node.in_maintenance ? 'maintenance' : isDown ? 'down' : latency(tail)}`);
}));

export function heatMap(nodes) {
  const density = nodes.length <= 36 ? 'few' : nodes.length <= 400 ? 'medium' : 'many';
  const racks = [...Map.groupBy(nodes, node => node.rack)].sort(([a], [b]) => a.localeCompare(b, 'en', {numeric: true}));
  const key = (kind, text) => html('span', {}, html('i', {class: `cell ${kind}`}), text);
  return [
    html('div', {class: `racks ${density}`},
      racks.map(([rack, members]) => html('div', {class: members.length > 60 ? 'rack long' : 'rack'}, rack,
        cells(members, density === 'few')))),
    html('div', {class: 'legend'},
      SHADES_US.map((limit, shade) => key(`heat${shade}`, `to ${latency(limit)}`)),
      key(`heat${SHADES_US.length}`, 'slower'),
      ['lagging', 'sidelined', 'maintenance', 'down'].map(state => key(state, state))),
  ];
}
