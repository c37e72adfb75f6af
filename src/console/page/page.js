// Draws fleet.json. Text from peers only ever becomes text nodes, never markup.
'use strict';

const REFRESH_MS = 2000;
const TIMEOUT_MS = 10000;
const VERDICT_LIFE_MS = REFRESH_MS + TIMEOUT_MS;  // from when it was asked for
const NO_ANSWER = 'The peer that serves this page is not answering. What is shown is out of date.';
const PAGE_ROWS = 100;
const SITES_MAX = 500;
const WORDS = { no_source: 'no source in reach', no_bundle: 'no bundle yet', indexing: 'fetching the index' };
const TONES = {
  verified: 'good', indexing: 'moving', receiving: 'moving', checking: 'moving', hook_running: 'moving',
  slow_link: 'warn', slow_disk: 'warn', old_version: 'warn', no_bundle: 'warn', unlisted: 'warn',
};

// The goal and the filters live in the address, so that a bookmark keeps them.
const query = new URLSearchParams(location.search);
for (const name of new Set(query.keys())) query.set(name, query.get(name));  // of a repeated one, the first counts
let skip = 0;
let timer;
let asked = 0;
let expiresAt = Infinity;  // by the calendar, which also runs while this machine sleeps
let expiry;
let typing = false;  // in the expected number, whose first digits are a smaller number

const byId = (id) => document.getElementById(id);
const toneOf = (state) => TONES[state] ?? 'bad';
const wordsFor = (state) => WORDS[state] ?? state.replaceAll('_', ' ');
const count = (number) => number.toLocaleString('en-US');
const percent = (share) => `${(Math.floor(share * 1000 + 1e-6) / 10).toFixed(share < 1 ? 1 : 0)}%`;

function scaled(value, units) {
  let step = 0;
  for (; value >= 1000 && step < units.length - 1; step++) value /= 1000;
  return `${value.toFixed(value < 10 && step > 0 ? 1 : 0)} ${units[step]}`;
}
const size = (bytes) => scaled(bytes, ['B', 'kB', 'MB', 'GB', 'TB']);
const rate = (bytes) => (bytes > 0 ? scaled(bytes * 8, ['bit/s', 'kbit/s', 'Mbit/s', 'Gbit/s', 'Tbit/s']) : '–');

function span(seconds) {
  if (seconds < 100) return `${seconds} s`;
  const minutes = Math.round(seconds / 60);
  if (minutes < 100) return `${minutes} min`;
  if (minutes < 48 * 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return `${Math.round(minutes / 1440)} days`;
}

function clock(secondsAgo, withSeconds) {
  const style = { hour: '2-digit', minute: '2-digit', hourCycle: 'h23' };
  if (withSeconds) style.second = '2-digit';
  if (secondsAgo > 20 * 3600) Object.assign(style, { day: 'numeric', month: 'short' });
  return new Date(Date.now() - secondsAgo * 1000).toLocaleString([], style);
}

function timeLeft(group) {
  if (group.known > 0 && group.verified === group.known) return 'done';
  if (group.seconds_left === null) return group.stalled > 0 ? 'stalled' : '–';
  return (group.stalled > 0 ? '≥ ' : '') + span(group.seconds_left);
}

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

function button(className, label, filter, value) {
  const made = element('button', className, label);
  made.value = value;
  made.addEventListener('click', () => ask(filter, value));
  return made;
}

function slice(tone, share) {
  const made = element('div', tone);
  made.style.width = `${share * 100}%`;
  return made;
}

const named = (text, otherwise) => (text ? element('bdi', '', text) : element('span', 'plain', otherwise));
const note = (text) => element('span', 'note', text);
const cell = (...children) => element('td', '', ...children);
const figure = (...children) => element('td', 'number', ...children);
const row = (...cells) => element('tr', '', ...cells);
const meter = (tone, share) => cell(element('div', 'meter', element('div', 'bar', slice(tone, share)), percent(share)));

function showVerdict(kind, word, summary) {
  byId('banner').className = kind;
  if (byId('verdict').textContent !== word) byId('verdict').textContent = word;
  byId('summary').textContent = summary;
  document.title = `${word} · Kestrel fleet`;
}

const withholdGo = () => showVerdict('unconfirmed', 'UNCONFIRMED', 'Press Enter once the expected number is complete.');

// A go for less than everything must not look like one for all.
function scope() {
  const parts = [];
  if (query.get('bundle')) parts.push(`Only the bundle ${query.get('bundle')} is looked at.`);
  if (query.has('version')) parts.push(`Versions below ${query.get('version')} do not count.`);
  if (query.has('forget')) parts.push(`Peers that have been silent for over ${span(Number(query.get('forget')))} are left out.`);
  return parts;
}

// Keeps the keyboard's focus on the button that does the same, or else on the one in the same place.
function fill(id, children) {
  const buttons = () => [...byId(id).querySelectorAll('button')];
  const focused = document.activeElement;
  const place = buttons().indexOf(focused);
  byId(id).replaceChildren(...children);
  if (place < 0) return;
  (buttons().find((each) => each.value === focused.value) ?? buttons()[place] ?? buttons().at(-1))?.focus({ preventScroll: true });
}

function drawBanner(fleet) {
  if (typing && fleet.verdict === 'go') withholdGo();
  else showVerdict(fleet.verdict, fleet.verdict.replace('_', '-').toUpperCase(), [fleet.summary, ...scope()].join(' '));
  const states = Object.entries(fleet.states).filter(([, peers]) => peers > 0).reverse();
  const whole = Math.max(fleet.known, fleet.expected ?? 0);
  byId('split').replaceChildren(...states.map(([state, peers]) => slice(toneOf(state), peers / whole)));
  fill('states', states.map(([state, peers]) =>
    button(`tag ${toneOf(state)}`, `${count(peers)} ${wordsFor(state)}`, 'search', wordsFor(state))));
  byId('progress').textContent = percent(fleet.progress * (fleet.known / (whole || 1)));
  byId('left').textContent = timeLeft({ ...fleet, known: whole, stalled: fleet.stalled + whole - fleet.known });
  byId('rate').textContent = rate(fleet.bytes_per_second);
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// Each point is [seconds ago, progress, verified, stragglers].
function drawPlot(points) {
  const { width, height } = byId('plot').getBoundingClientRect();
  const [left, right, top, bottom] = [38, width - 2, 8, height - 22];
  const seconds = Math.max(points[0]?.[0] ?? 0, 30);
  const x = (ago) => right - (ago / seconds) * (right - left);
  const y = (share) => bottom - share * (bottom - top);
  const shapes = [0, 0.25, 0.5, 0.75, 1].flatMap((share) => [
    shape('line', { x1: left, x2: right, y1: y(share), y2: y(share) }),
    shape('text', { x: left - 6, y: y(share) + 4, 'text-anchor': 'end' }, `${share * 100}%`),
  ]);
  ['start', 'middle', 'middle', 'end'].forEach((anchor, i) => {
    const ago = seconds * (1 - i / 3);
    shapes.push(shape('text', { x: x(ago), y: height - 4, 'text-anchor': anchor }, clock(ago, seconds < 600)));
  });
  for (const [column, tone] of points.length > 0 ? [[3, 'bad'], [1, 'moving'], [2, 'good']] : []) {
    const line = points.map((point) => `${x(point[0])},${y(point[column])}`).join(' ');
    const floor = `${x(points.at(-1)[0])},${bottom} ${x(points[0][0])},${bottom}`;
    shapes.push(shape('polygon', { class: tone, points: `${line} ${floor}` }), shape('polyline', { class: tone, points: line }));
  }
  byId('plot').replaceChildren(...shapes);
}

function versionRow(version) {
  const age = version.newest ? 'newest' : version.latest ? 'latest heard of' : 'old';
  return row(
    cell(named(version.name, '')),
    cell(`${version.version} `, element('span', `tag ${version.newest ? 'good' : 'plain'}`, version.withdrawn ? 'withdrawn' : age)),
    figure(size(version.total_bytes)), figure(count(version.verified)), figure(count(version.fetching)));
}

function siteRow(site) {
  return row(
    cell(button('', named(site.name, 'no label'), 'site', site.name)),
    meter(site.verified === site.known ? 'good' : 'moving', site.progress),
    figure(`${count(site.verified)} / ${count(site.known)}`),
    figure(site.stragglers > 0 ? element('span', 'toned bad', count(site.stragglers)) : '–'),
    figure(timeLeft(site)));
}

function peerRow(peer) {
  const name = cell(named(peer.name, 'unnamed'), note(peer.id.slice(0, 6)));
  name.title = peer.id;
  const state = cell(element('span', `tag ${toneOf(peer.state)}`, wordsFor(peer.state)));
  if (peer.on_cast) state.append(note('on a cast'));
  if (peer.silent_s !== null) {
    state.append(note(`${peer.state === 'silent' ? '' : 'silent '}since ${clock(peer.silent_s)}, ${span(peer.silent_s)} ago`));
  }
  const holds = peer.bundles.filter((bundle) => bundle.verified).map((bundle) => `${bundle.name} v${bundle.version}`);
  if (peer.unlisted_bundles > 0) holds.push(`${count(peer.unlisted_bundles)} not listed`);
  return row(
    name, cell(named(peer.site, '–')), state, cell(named(holds.join(', '), '–')), meter(toneOf(peer.state), peer.progress),
    figure(rate(peer.bytes_per_second)), figure(peer.seconds_left === null ? '–' : span(peer.seconds_left)));
}

function draw(fleet) {
  drawBanner(fleet);
  byId('versions').replaceChildren(...fleet.versions.slice(0, PAGE_ROWS).map(versionRow));
  fill('sites', fleet.sites.slice(0, SITES_MAX).map(siteRow));
  byId('peers').replaceChildren(...fleet.peers.map(peerRow));
  drawPlot(fleet.history);
  const end = skip + fleet.peers.length;
  byId('shown').textContent = end > skip ? `${count(skip + 1)} to ${count(end)} of ${count(fleet.matching)}` : 'None';
  byId('previous').hidden = skip === 0;
  byId('next').hidden = end >= fleet.matching;
  byId('every-site').hidden = !query.has('site');
  byId('every-site').replaceChildren(named(query.get('site'), 'no label'), ' ×');
  byId('freshness').textContent = `Updated ${clock(0, true)}`;
}

function showUnknown(trouble) {
  document.body.classList.add('stale');
  showVerdict('counting', 'UNKNOWN', trouble);
}

function expireIfDue() {
  if (Date.now() >= expiresAt) showUnknown(NO_ANSWER);
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++asked;
  let fleet;
  let trouble = NO_ANSWER;
  const askedAt = Date.now();
  const question = new URLSearchParams([...query, ['limit', PAGE_ROWS], ['skip', skip]]);
  const state = Object.keys(WORDS).find((each) => WORDS[each] === query.get('search')?.toLowerCase());
  if (state) question.set('search', state);
  try {
    const response = await fetch(`fleet.json?${question}`, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (response.ok) fleet = await response.json();
    else trouble = await response.text();
  } catch {
    // Shown below: an old "go" must never stay up as if it were current.
  }
  if (turn !== asked) return;
  timer = setTimeout(refresh, REFRESH_MS);
  clearTimeout(expiry);
  expiresAt = Infinity;
  const life = Math.min(askedAt + VERDICT_LIFE_MS - Date.now(), VERDICT_LIFE_MS);
  if (!fleet || life <= 0) return showUnknown(trouble);
  expiresAt = Date.now() + life;
  expiry = setTimeout(showUnknown, life, NO_ANSWER);
  document.body.classList.remove('stale');
  draw(fleet);
}

function ask(name, value) {
  if (value === null) query.delete(name);
  else query.set(name, value);
  if (byId(name) && byId(name) !== document.activeElement) byId(name).value = value ?? '';
  history.replaceState(null, '', `?${query}`);
  skip = 0;
  refresh();
}

for (const name of ['expect', 'search']) {
  byId(name).value = query.get(name) ?? '';
  byId(name).addEventListener('input', () => ask(name, byId(name).value.trim() || null));
}
byId('expect').addEventListener('input', () => {
  typing = true;
  if (byId('banner').className === 'go') withholdGo();
});
for (const kind of ['keydown', 'blur']) {
  byId('expect').addEventListener(kind, (event) => {
    // The field also loses the focus when the whole window does, and then stays the active element.
    if (!typing || (event.key !== 'Enter' && document.activeElement === byId('expect'))) return;
    typing = false;
    refresh();
  });
}
byId('every-site').addEventListener('click', () => ask('site', null));
for (const [name, step] of [['previous', -PAGE_ROWS], ['next', PAGE_ROWS]]) {
  byId(name).addEventListener('click', () => {
    skip = Math.max(skip + step, 0);
    refresh();
  });
}
// Timers stand still while the machine sleeps, and run seldom in a hidden page.
setInterval(expireIfDue, 500);
document.addEventListener('visibilitychange', expireIfDue);
refresh();
