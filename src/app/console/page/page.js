// Draws fleet.json. Text from peers only ever becomes text nodes, never markup.
'use strict';

const REFRESH_MS = 2000;
const TIMEOUT_MS = 10000;
const VERDICT_LIFE_MS = REFRESH_MS + TIMEOUT_MS;  // from when it was asked for
const NO_ANSWER = 'The peer that serves this page is not answering. What is shown is out of date.';
const PAGE_ROWS = 100;
const SITES_MAX = 500;
const WORDS = { no_source: 'no source in reach', no_bundle: 'no bundle yet', indexing: 'fetching the index', off: 'silent since finishing' };
const GOAL = ['expect', 'site', 'live', 'bundle', 'version', 'forget'];
const PARAMETERS = [...GOAL, 'search', 'state', 'unfinished'];
const ROSTER_BYTES_MAX = 2 ** 20;
const PRESS_MS_MAX = 10000;  // the end of a press may never be told, as when it opens a menu
const CLICK_FOLLOWS_MS = 300;
const TONES = {
  verified: 'good', removed: 'good', indexing: 'moving', receiving: 'moving', checking: 'moving', hook_running: 'moving',
  paused: 'warn', slow_link: 'warn', slow_disk: 'warn', old_version: 'warn', no_bundle: 'warn', unlisted: 'warn',
  old_settings: 'warn', unmatched_pattern: 'warn', waiting: 'warn', off: 'plain',
};

// The goal and the filters live in the address, so that a bookmark keeps them.
let query;
let ignored;  // the address's other parameters
let pressedUntil = 0;
let skip = 0;
let timer;
let asked = 0;
let expiresAt = Infinity;  // by the calendar, which also runs while this machine sleeps
let expiry;
let typing = false;  // in the expected number, whose first digits are a smaller number
let convertible = new Set();  // the texts in the tables that a spreadsheet would change
let roster = JSON.parse(sessionStorage.getItem('roster'));  // {name, bytes}, with a character for each byte
let rosterNeeded = null;  // the name of one that the address goes by, and that this tab has not loaded
const bundles = new Set();  // all that have been seen, since the answer about one lists no other
const expectedAt = new Map();  // by site, or null for the whole fleet. One's number means nothing for another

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
  if (group.done) return 'done';
  if (group.seconds_left === null) return group.stalled > 0 ? 'stalled' : '–';
  return (group.stalled > 0 ? '≥ ' : '') + span(group.seconds_left);
}

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

function button(className, label, value, changes) {
  const made = element('button', className, label);
  made.value = value;
  made.addEventListener('click', () => ask(changes));
  return made;
}

function slice(tone, share) {
  const made = element('div', tone);
  made.style.width = `${share * 100}%`;
  return made;
}

const named = (text, otherwise) => (text ? element('bdi', '', text) : element('span', 'plain', otherwise));
const note = (text) => element('span', 'note', text);
const cause = (text) => (text ? element('span', 'cause', text) : '');
const cell = (...children) => element('td', '', ...children);
const figure = (...children) => element('td', 'number', ...children);
const meter = (tone, share) => cell(element('div', 'meter', element('div', 'bar', slice(tone, share)), percent(share)));

function row(key, ...cells) {
  const made = element('tr', '', ...cells);
  made.dataset.key = key;
  return made;
}

function showVerdict(kind, word, summary, covers = []) {
  byId('banner').className = kind;
  if (byId('verdict').textContent !== word) byId('verdict').textContent = word;
  byId('summary').textContent = summary;
  byId('covers').replaceChildren(...covers.map((line) => element('div', '', line)));
  document.title = [word, ...covers, 'Kestrel fleet'].join(' · ');
}

const withholdGo = () => showVerdict('unconfirmed', 'UNCONFIRMED', 'Press Enter once the expected number is complete.');

// A go for less than everything must not look like one for all.
function scope() {
  const parts = [];
  if (query.get('bundle')) parts.push(`Only the bundle ${query.get('bundle')} is looked at.`);
  if (query.has('version')) parts.push(`Versions below ${query.get('version')} do not count.`);
  if (query.has('forget')) parts.push(`Peers that have been silent for over ${span(Number(query.get('forget')))} are left out.`);
  if (ignored.length > 0) parts.push(`Ignored in the address: ${ignored.join(', ')}.`);
  return parts;
}

// What a verdict is about. Its list may show less.
function coverage() {
  const site = query.get('site');
  const parts = roster ? [`only the machines named by the roster ${roster.name}`] : [];
  if (site !== null) parts.push(`only ${site ? `the site ${site}` : 'peers with no label'}`);
  if (parts.length === 0) parts.push('all sites');
  if (query.get('bundle')) parts.push(`only the bundle ${query.get('bundle')}`);
  if (Number(query.get('live')) > 0) parts.push('live machines only');
  if (['search', 'state', 'unfinished'].some((name) => query.has(name))) parts.push('listed or not');
  return parts;
}

// A head count leaves some rows out, and a search may be for a machine that it has never heard of. Good news would
// be taken to hold for those too.
function drawVerdict(fleet) {
  const summary = [fleet.summary, ...scope()].join(' ');
  const withdrawn = fleet.withdrawn && fleet.verdict === 'no_go';
  const good = withdrawn || fleet.verdict === 'go';
  const unready = Object.entries(fleet.rows).filter(([state, rows]) => rows > 0 && !['good', 'plain'].includes(toneOf(state)));
  if (rosterNeeded !== null) {
    showVerdict('unconfirmed', 'ROSTER NEEDED', `This address goes by the roster ${rosterNeeded}. Load it here, or drop it.`);
  } else if (typing && ['go', 'unconfirmed'].includes(fleet.verdict)) {
    withholdGo();
  } else if (good && unready.length > 0) {
    const which = unready.map(([state, rows]) => `${count(rows)} ${wordsFor(state)}`).join(', ');
    showVerdict('unconfirmed', 'UNCONFIRMED', `Not ready, and not counted: ${which}. ${summary}`, coverage());
  } else if (good && query.get('search') && fleet.matching === 0) {
    showVerdict('plain', 'NO MATCH', `The list has no machine that fits the search. Of the others: ${summary}`);
  } else if (withdrawn) {
    showVerdict('plain', 'WITHDRAWN', summary, coverage());
  } else {
    showVerdict(fleet.verdict, fleet.verdict.replace('_', '-').toUpperCase(), summary, coverage());
  }
}

const hasSelection = (id) => !getSelection().isCollapsed && getSelection().containsNode(byId(id), true);

// Keeps the rows in their order, and each cell that has not changed, so that a selection lasts.
function amend(list, children) {
  const keyOf = (child) => child.dataset.key ?? child.textContent;
  const fresh = new Map(children.map((child) => [keyOf(child), child]));
  for (const old of [...list.children]) {
    [...fresh.get(keyOf(old))?.cells ?? []].forEach((made, i) => {
      if (!made.isEqualNode(old.cells[i])) old.cells[i].replaceWith(made);
    });
    if (!fresh.delete(keyOf(old))) old.remove();
  }
  list.append(...fresh.values());
}

// A list stands still under a press, which new rows would lose. The keyboard's focus stays on the button that does the
// same, or else on the one in the same place.
function fill(id, children) {
  if (Date.now() < pressedUntil) return;
  if (hasSelection(id)) return amend(byId(id), children);
  const buttons = () => [...byId(id).querySelectorAll('button')];
  const focused = document.activeElement;
  const place = buttons().indexOf(focused);
  byId(id).replaceChildren(...children);
  if (place < 0) return;
  (buttons().find((each) => each.value === focused.value) ?? buttons()[place] ?? buttons().at(-1))?.focus({ preventScroll: true });
}

function drawBanner(fleet) {
  drawVerdict(fleet);
  const states = Object.entries(fleet.states).filter(([, peers]) => peers > 0).reverse();
  const whole = Math.max(fleet.known, fleet.expected ?? 0);
  byId('split').replaceChildren(...states.map(([state, peers]) => slice(toneOf(state), peers / whole)));
  const { off, ...rows } = fleet.rows;
  fill('states', [...Object.entries(rows).reverse(), ['off', off]].filter(([, listed]) => listed > 0).map(([state, listed]) =>
    button(`tag ${toneOf(state)}`, `${count(listed)} ${wordsFor(state)}`, state, { state, search: null, unfinished: null })));
  const shutOut = [['Waiting for kestrel admit', fleet.waiting], ['Revoked', fleet.revoked]].filter(([, machines]) => machines?.length);
  fill('shut-out', shutOut.map(([words, machines]) => element('p', '', `${words}: `,
    ...machines.flatMap((machine, i) => [i > 0 ? ', ' : '', named(machine.name, 'unnamed'), ` (${machine.id.slice(0, 6)})`]))));
  byId('progress').textContent = percent(fleet.progress * (fleet.known / (whole || 1)));
  const done = rosterNeeded === null && fleet.known > 0 && fleet.rows.waiting === 0 && fleet.sites.every((site) => site.done);
  byId('left').textContent = timeLeft({ ...fleet, done, stalled: fleet.stalled + whole - fleet.known });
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
  const [age] = [
    ['withdrawn', version.withdrawn], [version.in_use ? 'trial' : 'ended trial', version.trial], ['newest', version.newest],
    ['latest heard of', version.latest], ['for the rest', version.in_use], ['old', true],
  ].find(([, holds]) => holds);
  return row(
    version.id, cell(named(version.name, '')),
    cell(`${version.version} `, element('span', `tag ${version.newest ? 'good' : 'plain'}`, age)),
    figure(size(version.total_bytes)), figure(count(version.verified)), figure(count(version.fetching)));
}

function siteRow(site) {
  const whole = Math.max(site.known + site.missing, Number(query.has('site') ? query.get('expect') : expectedAt.get(site.name)) || 0);
  const done = rosterNeeded === null && site.done && site.known === whole;
  const doubt = !done && site.verified === site.known ? 'all that are counted here are ready, but that may not be enough' : '';
  return row(
    site.name, cell(button('', named(site.name, 'no label'), site.name, { site: site.name }), cause(site.cause ?? doubt)),
    meter(done ? 'good' : 'moving', site.progress * (site.known / whole)),
    figure(`${count(site.verified)} of ${count(whole)}`),
    figure(site.stragglers > 0 ? element('span', 'toned bad', count(site.stragglers)) : '–'),
    figure(timeLeft({ ...site, done })));
}

// The cells that are not given stay blank.
function machineRow(machine, state, ...cells) {
  const name = cell(named(machine.name, 'unnamed'));
  name.dataset.id = machine.id.slice(0, 6);
  name.title = machine.id;
  const made = row([machine.id, machine.name, machine.site].join(), name, state, cell(named(machine.site, '–')), ...cells);
  const headings = document.querySelectorAll('#peers-card th');
  while (made.cells.length < headings.length) made.append(element('td', headings[made.cells.length].className, '–'));
  for (const each of [...made.cells].slice(2)) {  // for a narrow screen, which has no room for the headings
    if (!each.querySelector('.meter')) each.dataset.label = headings[each.cellIndex].textContent.trim();
    each.classList.toggle('blank', each.textContent === '–');
  }
  return made;
}

const stateCell = (state, ...more) => cell(element('span', `tag ${toneOf(state)}`, wordsFor(state)), ...more);
const waitingRow = (machine) => machineRow(machine, stateCell('waiting', cause('give it the current fleet.toml, or run kestrel admit')));
const missingRow = (machine) => machineRow(machine, stateCell('missing', cause('it is on the roster, and has not been heard. Switch it on')));

function peerRow(peer) {
  const state = stateCell(peer.state);
  if (peer.on_cast) state.append(note('on a cast'));
  if (peer.paused && peer.state !== 'paused') state.append(note('paused'));
  if (peer.silent_s === null && !peer.answering) state.append(note('not answering'));
  if (peer.silent_s !== null) {
    state.append(note(`${peer.state === 'silent' ? '' : 'silent '}since ${clock(peer.silent_s)}, ${span(peer.silent_s)} ago`));
  }
  state.append(cause(peer.cause));
  const holds = peer.bundles.filter((bundle) => bundle.verified).map((bundle) => `${bundle.name} v${bundle.version}`);
  if (peer.unlisted_bundles > 0) holds.push(`${count(peer.unlisted_bundles)} not listed`);
  const caps = [['up', peer.up_cap_bits_per_second], ['down', peer.down_cap_bits_per_second]]
    .filter(([, bits]) => bits !== null).map(([way, bits]) => `${way} ${rate(bits / 8)}`);
  const known = (value, words) => figure(value === null ? '–' : words(value));
  // Until a check has ended, the figure is only what the machine once had.
  const progress = ['checking', 'modified'].includes(peer.state) ? cell(note('not known yet')) : meter(toneOf(peer.state), peer.progress);
  return machineRow(
    peer, state, cell(named(holds.join(', '), '–')), progress,
    figure(rate(peer.bytes_per_second)), known(peer.seconds_left, span),
    known(peer.loss, (share) => `${Math.round(share * 100)}%`), known(peer.round_trip_ms, (ms) => `${count(ms)} ms`),
    cell(named(caps.join(', '), '–')), cell(named(peer.gateway, '–')), cell(peer.release ?? '–'), known(peer.free_bytes, size));
}

function drawBundles(versions = []) {
  const chosen = query.get('bundle') ?? '';
  for (const version of versions) bundles.add(version.name);
  const names = [...new Set(['', chosen, ...bundles])].sort();
  // An open list would close.
  if (names.length === byId('bundle').length && names.every((name, i) => byId('bundle')[i].value === name)) return;
  byId('bundle').replaceChildren(...names.map((name) => new Option(name || 'all', name, false, name === chosen)));
}

function draw(fleet) {
  drawBundles(fleet.versions);
  drawBanner(fleet);
  convertible = new Set(fleet.convertible);
  fill('versions', fleet.versions.slice(0, PAGE_ROWS).map(versionRow));
  fill('sites', fleet.sites.slice(0, SITES_MAX).map(siteRow));
  const waiting = fleet.matching_waiting;
  const listed = [...fleet.matching_missing.map(missingRow), ...fleet.peers.map(peerRow)];
  const rows = [...(skip === 0 ? waiting.map(waitingRow) : []), ...listed];
  fill('peers', rows);
  drawPlot(fleet.history);
  const [end, all] = [waiting.length + skip + listed.length, waiting.length + fleet.matching];
  const shown = rows.length > 0 ? `${count(end - rows.length + 1)} to ${count(end)} of ${count(all)}` : 'None';
  byId('shown').textContent = shown + (fleet.verdict === 'counting' ? ' so far. The fleet is still answering' : '');
  byId('previous').hidden = skip === 0;
  byId('next').hidden = end >= all;
  byId('freshness').textContent = `Updated ${clock(0, true)}`;
}

// A browser would give each row several lines, and a spreadsheet would run a name such as =1+1, or take mar-1 for a
// date.
function copyRows(event) {
  const cells = [...document.querySelectorAll('td')].filter((each) => getSelection().containsNode(each, true));
  if (cells.length < 2 || !/[\t\n]/.test(getSelection().toString().trim())) return;
  const textOf = (each) => {
    const text = [...each.childNodes].map((part) => part.textContent).filter(Boolean).join(', ').replace(/\s/g, ' ');
    const typed = each.querySelector('bdi')?.textContent;
    return (typed && (convertible.has(typed) || !/^\p{L}/u.test(text)) ? "'" : '') + text;
  };
  const lines = [...new Set(cells.map((each) => each.parentNode))].map((line) => `${[...line.cells].map(textOf).join('\t')}\n`);
  event.clipboardData.setData('text/plain', lines.join(''));
  event.preventDefault();
}

function showUnknown(trouble) {
  document.body.classList.add('stale');
  showVerdict('counting', 'UNKNOWN', trouble);
}

function expireIfDue() {
  if (Date.now() >= expiresAt) showUnknown(NO_ANSWER);
}

function question(...more) {
  const made = new URLSearchParams([...query, ...more]);
  const state = Object.keys(WORDS).find((each) => WORDS[each] === query.get('search')?.toLowerCase());
  if (state) made.set('search', state === 'off' ? 'silent' : state);
  return made;
}

// The peer keeps no roster, so each question brings its own.
function request(address) {
  const body = roster && Uint8Array.from(roster.bytes, (byte) => byte.charCodeAt(0));
  return fetch(address, { method: body ? 'POST' : 'GET', body, signal: AbortSignal.timeout(TIMEOUT_MS) });
}

// Of a link that is refused, a browser says only that the download failed.
async function download(event) {
  event.preventDefault();
  byId('refusal').textContent = rosterNeeded === null ? '' : `Load the roster ${rosterNeeded} first, or drop it.`;
  if (rosterNeeded !== null) return;
  try {
    const response = await request(byId('download').href);
    if (response.ok) {
      const href = URL.createObjectURL(await response.blob());
      Object.assign(document.createElement('a'), { href, download: 'fleet.csv' }).click();
    } else {
      byId('refusal').textContent = await response.text();
    }
  } catch {
    byId('refusal').textContent = 'Nothing was downloaded, since the peer that serves this page is not answering.';
  }
}

// The address cannot hold a roster, so it names it. Opened elsewhere, it must not get a verdict by head count.
function nameRoster(name) {
  const given = new URLSearchParams(location.search);
  name === undefined ? given.delete('roster') : given.set('roster', name);
  history.replaceState(history.state, '', `?${given}`);
}

async function takeRoster(file) {
  const bytes = file && new Uint8Array(await file.slice(0, ROSTER_BYTES_MAX + 1).arrayBuffer());
  roster = file ? { name: file.name, bytes: Array.from(bytes, (byte) => String.fromCharCode(byte)).join('') } : null;
  byId('roster').value = '';  // so that it can be chosen again after an edit
  showVerdict('counting', 'COUNTING', 'Asking the fleet.');
  nameRoster(roster?.name);
  followAddress();
  sessionStorage.removeItem('roster');  // in case there is no room for the new one
  sessionStorage.setItem('roster', JSON.stringify(roster));
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++asked;
  let fleet;
  let trouble = NO_ANSWER;
  const askedAt = Date.now();
  try {
    const response = roster?.bytes.length > ROSTER_BYTES_MAX
      ? new Response('The page takes a roster of up to 1 MiB. Give a longer one to kestrel fleet.', { status: 413 })
      : await request(`fleet.json?${question(['limit', PAGE_ROWS], ['skip', skip])}`);
    if (response.ok) fleet = await response.json();
    else trouble = await response.text();
  } catch {
    // Shown below: an old "go" must never stay up as if it were current.
  }
  if (turn !== asked) return;
  if (fleet && skip > 0 && skip >= fleet.matching) {  // the list has shrunk
    skip = Math.max(Math.ceil(fleet.matching / PAGE_ROWS) - 1, 0) * PAGE_ROWS;
    return refresh();
  }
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

function followAddress() {
  const given = new URLSearchParams(location.search);
  if (['GO', 'WITHDRAWN'].includes(byId('verdict').textContent) && GOAL.some((name) => given.get(name) !== query.get(name))) {
    showVerdict('counting', 'COUNTING', 'Asking the fleet.');  // it was the answer to another question
  }
  if (roster && !given.has('roster')) nameRoster(roster.name);
  rosterNeeded = given.get('roster') === roster?.name ? null : given.get('roster');
  if (rosterNeeded !== null) showVerdict('counting', 'COUNTING', 'Asking the fleet.');
  given.delete('roster');
  // Of a repeated one, the first counts.
  query = new URLSearchParams(PARAMETERS.filter((name) => given.has(name)).map((name) => [name, given.get(name)]));
  expectedAt.set(query.get('site'), query.get('expect'));
  ignored = [...new Set(given.keys())].filter((name) => !PARAMETERS.includes(name));
  ignored.push(...PARAMETERS.flatMap((name) => given.getAll(name).slice(1).map((value) => `${name}=${value}`)));
  for (const name of ['expect', 'search']) {
    if (byId(name).value.trim() !== (query.get(name) ?? '')) byId(name).value = query.get(name) ?? '';
  }
  typing = false;
  for (const name of ['unfinished', 'live']) byId(name).checked = Number(query.get(name)) > 0;
  drawBundles();
  byId('bundle').value = query.get('bundle') ?? '';
  byId('drop-roster').hidden = !roster && rosterNeeded === null;
  byId('drop-roster').replaceChildren(named(rosterNeeded ?? roster?.name, ''), ' ×');
  byId('refusal').textContent = '';
  byId('every-site').hidden = !query.has('site');
  byId('every-site').replaceChildren(named(query.get('site'), 'no label'), ' ×');
  byId('every-state').hidden = !query.has('state');
  byId('every-state').textContent = `${wordsFor(query.get('state') ?? '')} ×`;
  byId('download').href = `fleet.csv?${question()}`;
  if (['sites', 'peers'].some(hasSelection)) getSelection().removeAllRanges();
  pressedUntil = skip = 0;
  refresh();
}

// Each change is a step that Back undoes. A search that is typed is one step.
function ask(changes, typed = false) {
  if (Object.entries(changes).every(([name, value]) => query.get(name) === value)) return followAddress();
  const expect = 'site' in changes ? { expect: expectedAt.get(changes.site) ?? null } : {};
  const next = Object.entries({ ...Object.fromEntries(query), ...changes, ...expect, roster: rosterNeeded }).filter(([, each]) => each !== null);
  history[typed && history.state?.typed ? 'replaceState' : 'pushState']({ typed }, '', `?${new URLSearchParams(next)}`);
  followAddress();
}

addEventListener('copy', copyRows);
addEventListener('popstate', followAddress);
addEventListener('pointerdown', () => { pressedUntil = Date.now() + PRESS_MS_MAX; });
for (const kind of ['pointerup', 'pointercancel']) addEventListener(kind, () => { pressedUntil = Date.now() + CLICK_FOLLOWS_MS; });
byId('search').addEventListener('input', () => ask({ search: byId('search').value.trim() || null }, true));
for (const name of ['unfinished', 'live']) byId(name).addEventListener('change', () => ask({ [name]: byId(name).checked ? '1' : null }));
byId('bundle').addEventListener('change', () => ask({ bundle: byId('bundle').value || null }));
byId('choose-roster').addEventListener('click', () => byId('roster').click());
byId('roster').addEventListener('change', () => byId('roster').files[0] && takeRoster(byId('roster').files[0]));
byId('drop-roster').addEventListener('click', () => takeRoster(null));
byId('download').addEventListener('click', download);
byId('states').addEventListener('click', (event) => {
  if (event.target.closest('button')) byId('peers-card').scrollIntoView();
});
byId('expect').addEventListener('input', () => {
  typing = true;
  if (byId('banner').className === 'go') withholdGo();
});
for (const kind of ['keydown', 'blur']) {
  byId('expect').addEventListener(kind, (event) => {
    // The field also loses the focus when the whole window does, and then stays the active element.
    if (!typing || (event.key !== 'Enter' && document.activeElement === byId('expect'))) return;
    ask({ expect: byId('expect').value.trim() || null });
  });
}
for (const name of ['site', 'state']) {
  byId(`every-${name}`).addEventListener('click', () => {
    byId('unfinished').focus();  // the next control, since this one is about to go
    ask({ [name]: null });
  });
}
for (const [name, step] of [['previous', -PAGE_ROWS], ['next', PAGE_ROWS]]) {
  byId(name).addEventListener('click', () => {
    skip = Math.max(skip + step, 0);
    refresh();
  });
}
// Timers stand still while the machine sleeps, and run seldom in a hidden page.
setInterval(expireIfDue, 500);
document.addEventListener('visibilitychange', expireIfDue);
followAddress();
