// The lists of volumes, hosts, monitors and gateways. What is typed in the header narrows them.

import {card, cells, diskTail, html, latency, link, number, size, soft, table} from './parts.js';

const MAX_ROWS = 200;

const sum = (nodes, field) => nodes.reduce((total, node) => total + node[field], 0);
const distinct = values => [...new Set(values)].join(', ');
const byName = name => (a, b) => name(a).localeCompare(name(b), 'en', {numeric: true});
const tagged = (kind, text) => html('span', {class: kind}, text);

export const isUp = node => ['up', 'lagging'].includes(node.state);
const nodeState = node => tagged(isUp(node) ? '' : node.state === 'down' && !node.in_maintenance ? 'bad' : 'warn',
  node.state + (node.in_maintenance ? ', in maintenance' : '') + (node.draining ? node.is_empty ? ', drained' : ', draining' : ''));

// `words` gives the text in which the filter is looked for.
function list(title, items, words, header, row) {
  const filter = document.querySelector('#find input').value.trim().toLowerCase();
  const found = filter ? items.filter(item => words(item).toLowerCase().includes(filter)) : items;
  return card('', `${title} (${found === items ? '' : `${number(found.length)} of `}${number(items.length)})`,
    table(header, found.slice(0, MAX_ROWS).map(row), 'None.'),
    found.length > MAX_ROWS && soft(`These are the first ${MAX_ROWS}. Type in the box above to find others.`));
}

export function volumeList(volumes, {busiest}) {
  const busy = new Map(busiest.map(it => [it.name, it]));
  const requests = ({name}) => (busy.get(name)?.reads ?? 0) + (busy.get(name)?.writes ?? 0);
  const ordered = [...volumes.filter(requests).sort((a, b) => requests(b) - requests(a)), ...volumes.filter(it => !requests(it))];
  return list('Volumes, the busiest first', ordered, it => it.name, ['Volume', 'Size', 'Open', 'Shared', 'Requests/s', 'p99'], it => [
    link('volume', it.name), size(it.size), it.open ? 'yes' : 'no', it.shared ? 'yes' : 'no',
    requests(it) ? number(requests(it)) : '–', latency(busy.get(it.name)?.p99_us),
  ]);
}

export function hostList({nodes}) {
  const trouble = ([, members]) => members.filter(node => !isUp(node)).length;
  const hosts = [...Map.groupBy(nodes, node => node.host)].sort(byName(([host]) => host)).sort((a, b) => trouble(b) - trouble(a));
  const words = ([host, members]) => [host, ...members.flatMap(it => [it.name, it.rack, it.drive.serial])].join(' ');
  return list('Hosts, those in trouble first', hosts, words, ['Host', 'Rack', 'Disks', 'Up', 'Worst p99', 'Used', 'Version'], ([host, members]) => [
    link('host', host), distinct(members.map(it => it.rack)), cells(members),
    tagged(members.every(isUp) ? '' : 'warn',
      `${members.filter(isUp).length} of ${members.length}${members.some(it => it.in_maintenance) ? ', in maintenance' : ''}`),
    latency(Math.max(0, ...members.filter(it => it.state !== 'down').map(diskTail))),
    `${size(sum(members, 'used_bytes'))} of ${size(sum(members, 'capacity_bytes'))}`, distinct(members.map(it => it.version.release)),
  ]);
}

export function nodeList(host, {nodes}) {
  const members = nodes.filter(node => node.host === host).sort(byName(node => node.name));
  return card('', `Host ${host}`, table(['Node', 'State', 'p99', 'Used', 'Path', 'Model', 'Serial', 'Version'], members.map(node => [
    link('node', node.name), nodeState(node), latency(node.state !== 'down' && diskTail(node)), `${size(node.used_bytes)} of ${size(node.capacity_bytes)}`,
    node.drive.path, node.drive.model || '–', node.drive.serial || '–', node.version.release,
  ]), 'No node is on a host of this name.'));
}

export const monitorList = ({monitors}) => list('Monitors', monitors, it => it.name, ['Monitor', 'State', 'Address', 'Version'], it => [
  it.name, tagged({down: 'bad', catching_up: 'warn'}[it.state] ?? '', it.state.replace('_', ' ') + (it.slow ? `, with a slow ${it.slow}` : '')),
  it.address, it.version?.release ?? '–',
]);

export function gatewayList({gateways}) {
  const isMissed = it => !it.up && it.open_volumes > 0;
  const ordered = gateways.toSorted(byName(it => it.name)).sort((a, b) => isMissed(b) - isMissed(a));
  return list('Gateways', ordered, it => it.name, ['Gateway', 'State', 'Open volumes', 'Version'], it => [
    it.name, it.revoked ? tagged('warn', 'revoked') : it.up ? 'up' : isMissed(it) ? tagged('bad', 'silent') : 'stopped', number(it.open_volumes), it.version.release,
  ]);
}
