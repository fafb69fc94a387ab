// The overview, the lists, and a page for each host, node and volume. Each is drawn anew every second.

import {BYTES, LATENCY, REQUESTS, SPACE, chart} from './chart.js';
import {latencyChart, slowSpells} from './latency.js';
import {gatewayList, hostList, isUp, monitorList, nodeList, volumeList} from './lists.js';
import {card, clock, diskTail, duration, figures, heatMap, html, latency, link, number, size, soft, table} from './parts.js';

const MARKED = ['sidelined', 'readmitted', 'down', 'up', 'leaving', 'cut', 'rebuilding', 'takeover'];
const MAX_KEPT = 600;
const NARROW = 440;

let status, events = [];
// The monitors keep the whole cluster's history. One node's or volume's starts when its page opens.
let samples = [];

async function get(path) {
  const response = await fetch(`v1/${path}`, {signal: AbortSignal.timeout(8000)});
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function remember(sample) {
  samples = [...samples.slice(-MAX_KEPT), {unix_ms: Date.now(), ...sample}];
  return samples;
}

const marked = events => events.filter(event => MARKED.includes(event.kind));
const withCode = text => text.split('`').map((part, index) => index % 2 ? html('code', {}, part) : part);
const isNode = name => status.nodes.some(node => node.name === name);

const eventTable = (events, most) => table(['Time', 'Who', 'What'], events.slice(-most).reverse().map(event => [
  clock(event.unix_ms), isNode(event.subject) ? link('node', event.subject) : event.subject,
  [event.kind, event.detail].filter(Boolean).join(': ') + (event.by ? ` (by ${event.by})` : ''),
]), 'Nothing has happened.');

const volumeTable = volumes => table(['Volume', 'Requests/s', 'p50', 'p99'], volumes.slice(0, 6).map(volume => [
  link('volume', volume.name), number(volume.reads + volume.writes), latency(volume.p50_us),
  latency(volume.p99_us) + (volume.limited_us ? ', at its limit' : ''),
]), 'No volume is busy.');

function health({health, findings, nodes, monitors, gateways, groups, volumes, snapshots, provisioned_bytes, space}, now) {
  const [kind, title] = {
    healthy: ['good', `Healthy: all data is served${groups.degraded ? ', while a node lags for a moment' : ', and has three copies'}`],
    degraded: ['warn', 'Degraded: the cluster is serving, but needs attention soon'],
    failing: ['bad', 'Failing: the cluster needs attention now'],
  }[health];
  const share = (page, all, test) => html('a', {href: `#/${page}`}, `${number(all.filter(test).length)} of ${number(all.length)}`);
  return card(kind, title,
    findings.map(it => html('p', {}, withCode(it.what), ' ', html('span', {class: 'soft'}, withCode(`${it.effect} ${it.advice}`)))),
    figures([
      ['requests a second', number(now?.operations_per_second ?? 0)],
      ['tenants’ p99', latency(now?.p99_us)],
      ['nodes up', share('hosts', nodes, isUp)],
      ['monitors voting', share('monitors', monitors, it => ['leader', 'follower'].includes(it.state))],
      ['gateways up', share('gateways', gateways, it => it.up)],
      ['groups clean', `${number(groups.clean)} of ${number(groups.total)}`],
      ['volumes', html('a', {href: '#/volumes'}, number(volumes))],
      ['snapshots', number(snapshots)],
      ['provisioned', size(provisioned_bytes)],
      ['stored', size(space.stored_bytes)],
      ['can still be written', size(space.writable_bytes)],
    ]));
}

const poolTable = pools => table(['Pool', 'Nodes', 'Groups clean', 'Volumes', 'Provisioned', 'Stored', 'Can still be written'],
  pools.map(it => [it.name, number(it.nodes), `${number(it.groups.clean)} of ${number(it.groups.total)}`, number(it.volumes),
    size(it.provisioned_bytes), size(it.space.stored_bytes), size(it.usable_bytes)]));

function repair({groups, repair: {bytes_done, bytes_left, bytes_per_second, seconds_left}, bytes_copied}) {
  if (!groups.moving) return soft(`Nothing to copy. ${size(bytes_copied)} copied in all.`);
  const left = seconds_left === null ? '' : `, ${duration(seconds_left)} left`;
  return [
    html('progress', {value: bytes_done, max: bytes_done + bytes_left || 1}),
    soft(`${number(groups.moving)} groups: ${size(bytes_done)} of ${size(bytes_done + bytes_left)} ` +
      `at ${size(bytes_per_second)}/s${left}`),
  ];
}

async function overview() {
  const activity = await get('activity');
  const slowest = status.nodes.filter(node => node.state !== 'down').sort((a, b) => diskTail(b) - diskTail(a));
  return [
    health(status, activity.now),
    ...status.pools ? [card('', 'Pools', poolTable(status.pools))] : [],
    card('', 'Disk latency by rack (p99)', heatMap(status.nodes)),
    card('wide', 'Tenant latency', chart(LATENCY, activity.history, {p50: 'p50_us', p99: 'p99_us', 'p99.9': 'p999_us'}, marked(events))),
    card('third', 'Slowest disks',
      table(['Node', 'Rack', 'State', 'p99'],
        slowest.slice(0, 5).map(node => [link('node', node.name), node.rack, node.state, latency(diskTail(node))]), 'No node is up.'),
      html('br', {}), html('h2', {}, 'Repair'), repair(status)),
    card('third', 'Requests a second', chart(REQUESTS, activity.history, {requests: 'operations_per_second'}, [], NARROW)),
    card('third', 'Bytes a second', chart(BYTES, activity.history, {bytes: 'bytes_per_second'}, [], NARROW)),
    card('third', 'Space, counting every copy', chart(SPACE, activity.space, {used: 'used_bytes', capacity: 'capacity_bytes'}, [], NARROW)),
    card('third', 'Slowest volumes', volumeTable(activity.slowest)),
    card('wide', 'Events', eventTable(events, 6)),
  ];
}

async function node(name) {
  if (!isNode(name)) return [card('warn', `There is no node named ${name}`)];
  const {node, peers, accusers, seconds_to_return, history: own} = await get(`nodes/${encodeURIComponent(name)}`);
  const row = (label, field) => [label, latency(node.disk[field]), latency(peers[field])];
  const history = remember({peers: peers.write_p99_us, write: node.disk.write_p99_us, read: node.disk.read_p99_us});
  return [
    card({up: 'good', lagging: 'good', sidelined: 'warn', down: 'bad'}[node.state],
      `${name}: ${node.state} for ${duration(node.seconds_in_state)}${node.draining ? ', draining' : ''}`,
      node.reason && html('p', {}, `Why: ${node.reason}.`),
      accusers.length > 0 && html('p', {}, `Accused by ${accusers.map(it => it.name === name ? 'its own timing of its disk' : it.name).join(', ')}.`),
      seconds_to_return !== null && html('p', {}, `It returns after ${duration(seconds_to_return)} more without a fault.`),
      html('p', {class: 'soft'}, 'On ', link('host', node.host), ` in ${node.rack}, at ${node.address}, running ${node.version.release}. `,
        `Its disk is ${[node.drive.path, node.drive.model, node.drive.serial].filter(Boolean).join(', ')}.`),
      figures([
        ['groups acting', node.acting], ['as primary', node.primaries], ['at home here', node.homes],
        ['used', `${size(node.used_bytes)} of ${size(node.capacity_bytes)}`],
        ['times lagging', node.times_lagging], ['times sidelined', node.times_sidelined],
      ])),
    card('wide', 'Disk p99, since this page was opened', chart(LATENCY, history, {write: 'write', read: 'read', peers: 'peers'}, marked(own))),
    card('third', 'Beside its peers', table(['', 'This disk', 'Median peer'], [
      row('read p50', 'read_p50_us'), row('read p99', 'read_p99_us'), row('write p50', 'write_p50_us'), row('write p99', 'write_p99_us'),
    ])),
    card('', 'Who is using this disk', table(['User', 'Part of its work'],
      node.users.map(user => [user.volume ? link('volume', user.volume) : 'repair and scrub', `${user.percent}%`]), 'Nobody, just now.')),
    card('', 'History', eventTable(own, 30)),
  ];
}

// Every group is asked for a volume's usage, and every gateway for its latency. So they are fetched in the background, and seldom.
function seldom(path, period) {
  let last = {};
  return name => {
    if (last.name !== name || Date.now() - last.asked > period) {
      const asking = last = {name, asked: Date.now(), found: last.name === name ? last.found : undefined};
      get(`${path}/${encodeURIComponent(name)}`).then(found => { asking.found = found; draw(); }, () => {});
    }
    return last.found;
  };
}
const [usageOf, historyOf] = [seldom('usage', 30e3), seldom('latency', 10e3)];

function usageTable(name, usage) {
  if (!usage) return soft('Not known yet.');
  const row = (label, it) => [label, size(it.size), size(it.own), size(it.shared)];
  const rows = [row(name, usage.volume), ...usage.snapshots.map(it => row(`@${it.name}`, it))];
  return table(['', 'Size', 'Own', 'Shared'], rows);
}

async function volume(name) {
  const volume = await get(`volumes/${encodeURIComponent(name)}`);
  const {reads = 0, writes = 0, bytes = 0, p99_us, limited_us} = volume.activity ?? {}, history = historyOf(name);
  const {operations_per_second, bytes_per_second} = volume.limits;
  const limits = [operations_per_second && `${number(operations_per_second)} requests/s`, bytes_per_second && `${size(bytes_per_second)}/s`];
  return [
    card('', `Volume ${name}`, figures([
      ['size', size(volume.size)], ['reads a second', number(reads)], ['writes a second', number(writes)],
      ['a second', size(bytes)], ['p99', latency(p99_us)], ['more at its limit', latency(limited_us)],
    ])),
    card('wide', 'Latency over the last day, as its guest saw it', latencyChart(history)),
    card('third', 'Access', table([], [
      ['Open on', volume.open_on.join(', ') || 'no gateway'],
      ['Granted to', volume.granted_to ? volume.granted_to.join(', ') || 'no gateway' : 'any gateway'],
      ['Shared', volume.shared ? 'yes' : 'no'],
      ['Weight', volume.limits.weight || 100],
      ['Limits', limits.filter(Boolean).join(', ') || 'none'],
      ['Parent', volume.parent ?? 'none'],
    ])),
    ...history ? [slowSpells(history)] : [],
    card('', 'Space, in one copy', usageTable(name, usageOf(name))),
  ];
}

// A catalogue of tens of thousands is megabytes, so a large one is fetched seldom.
let catalogue = {stale: 0};
async function volumes() {
  if (Date.now() > catalogue.stale) {
    const all = await get('volumes');
    catalogue = {all, stale: Date.now() + all.length};
  }
  return [volumeList(catalogue.all, await get('activity'))];
}

const PAGES = new Map(Object.entries({
  node, volume, volumes,
  host: name => [nodeList(name, status)],
  hosts: () => [hostList(status)],
  monitors: () => [monitorList(status)],
  gateways: () => [gatewayList(status)],
}));

async function draw() {
  const main = document.querySelector('main'), hash = location.hash, [, page, name] = hash.split('/');
  let trouble = '';
  for (const tab of document.querySelectorAll('nav a')) tab.classList.toggle('current', tab.hash === `#/${page ?? ''}`);
  try {
    const [fresh, news] = await Promise.all([get('status'), get(`events/${events.at(-1)?.number ?? 0}`)]);
    status = fresh;
    events = [...events, ...news.filter(event => event.number > (events.at(-1)?.number ?? 0))].slice(-5000);
    const cards = await (PAGES.get(page) ?? overview)(decodeURIComponent(name));
    // A link that is replaced in the middle of a click is not followed.
    if (hash === location.hash && !main.querySelector('a:active')) main.replaceChildren(...cards);
  } catch (error) {
    trouble = error.message;
  }
  // What is on the page then is old, and must not pass for the present.
  main.classList.toggle('stale', Boolean(trouble));
  document.querySelector('#trouble').textContent = trouble;
}

addEventListener('hashchange', () => { samples = []; document.querySelector('#find').reset(); draw(); });
document.querySelector('#find').addEventListener('submit', event => {
  event.preventDefault();
  const name = new FormData(event.target).get('name').trim();
  location.hash = link(isNode(name) ? 'node' : status.nodes.some(node => node.host === name) ? 'host' : 'volume', name).hash;
});
for (;;) {
  await draw();
  await new Promise(resolve => setTimeout(resolve, 1000));
}
