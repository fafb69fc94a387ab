// A volume's latency over the last day, and what each slow spell waited for.

import {HISTORY, chart} from './chart.js';
import {card, clock, duration, html, latency, link, number, soft, table} from './parts.js';

const MAX_SPELLS = 20;
const micros = ms => Math.round(ms * 1000);

function why({cause, culprit, gateway}) {
  const named = (kind, otherwise) => culprit ? link(kind, culprit) : otherwise;
  return html('span', {}, {
    limit: 'its own limit',
    node: named('node', 'the disks in general'),
    neighbour: ['disks that ', named('volume', 'other volumes'), ' kept busy'],
    repair: 'disks that repair kept busy',
    stalled: ['a group that had stalled without ', named('node', 'some of its members')],
    gateway: `its gateway, ${gateway}`,
    throttled: `its gateway, ${gateway}, which was throttled by its processor quota`,
    unknown: [`something unknown between ${gateway} and `, named('node', 'the nodes')],
  }[cause]);
}

export function latencyChart(history) {
  if (!history) return soft('Not known yet.');
  const points = history.samples.map(it => ({unix_ms: it.unix_ms, p50: micros(it.p50_ms), p99: micros(it.p99_ms), max: micros(it.max_ms)}));
  const marks = worst(history.spells).map(it => ({
    unix_ms: it.unix_ms, subject: it.culprit ?? '', kind: `(${it.cause})`, detail: `up to ${latency(micros(it.max_ms))}, for ${duration(it.seconds)}`,
  }));
  return [
    chart(HISTORY, points, {p50: 'p50', p99: 'p99', longest: 'max'}, marks),
    ...history.silent.map(name => soft(`${name} did not answer, so its part is missing.`)),
  ];
}

function worst(spells) {
  const harm = it => it.max_ms + it.p99_ms * it.seconds;
  return spells.toSorted((a, b) => harm(b) - harm(a)).slice(0, MAX_SPELLS).sort((a, b) => a.unix_ms - b.unix_ms);
}

export const slowSpells = ({spells}) => card('', spells.length > MAX_SPELLS ? `The worst of ${number(spells.length)} slow spells` : 'Slow spells',
  table(['From', 'For', 'Requests', 'p99', 'Longest', 'Waiting for'], worst(spells).reverse().map(it => [
    clock(it.unix_ms), duration(it.seconds), number(it.requests), latency(micros(it.p99_ms)), latency(micros(it.max_ms)), why(it),
  ]), 'None in the last day.'));
