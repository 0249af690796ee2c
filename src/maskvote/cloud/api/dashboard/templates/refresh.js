// Patches the page in place, since a reload would reset scroll positions, focus and the selection.
"use strict";

const REFRESH_INTERVAL_MS = 1000 * document.currentScript.dataset.intervalS;
const FETCH_TIMEOUT_MS = 30000;
let refreshTimer = null;
let refreshCount = 0;

function patchNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.nodeType !== Node.ELEMENT_NODE) {
    current.nodeValue = next.nodeValue;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) current.setAttribute(name, value);
  patchChildren(current, next);
}

// Children with an id are matched by it, and the others by position.
function patchChildren(current, next) {
  const unmatched = [...current.childNodes];
  for (const child of [...next.childNodes]) {
    const candidates = child.id ? unmatched : unmatched.slice(0, 1);
    const index = candidates.findIndex((node) => node.nodeName === child.nodeName && node.id === child.id);
    if (index < 0) {
      current.insertBefore(child, unmatched[0] ?? null);
    } else {
      unmatched.splice(0, index).forEach((node) => node.remove());
      patchNode(unmatched.shift(), child);
    }
  }
  unmatched.forEach((node) => node.remove());
}

function containsSelection(section) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(section, true);
}

// A section keeps its content, labelled with its time, if it has selected text or `page` lacks it.
// One with `data-static` holds a form or the map, and is never replaced. One with `data-transient` goes once `page` lacks it.
function patchSections(page) {
  const main = document.querySelector("main");
  const time = document.querySelector("header time")?.textContent;
  for (const section of [...main.children]) {
    const isMissing = !page.getElementById(section.id) && !("static" in section.dataset);
    if (isMissing && "transient" in section.dataset) section.remove();
    else if (time && isMissing) section.dataset.stale ??= `Not current: as of ${time}`;
  }
  let previous = null;
  for (const next of page.querySelectorAll("section")) {
    const current = document.getElementById(next.id);
    if (!current) {
      previous.after(next);
    } else if ("static" in current.dataset) {
      // Its script updates it.
    } else if (current.id !== "health" && containsSelection(current)) {
      if (!current.isEqualNode(next)) current.dataset.stale ??= `Text is selected: as of ${time}`;
    } else {
      patchNode(current, next);
    }
    previous = current ?? next;
  }
}

async function fetchPage() {
  try {
    const response = await fetch(location.pathname + location.search, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    return response.ok ? new DOMParser().parseFromString(await response.text(), "text/html") : null;
  } catch {
    return null;
  }
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const count = ++refreshCount;
  const page = await fetchPage();
  if (count !== refreshCount) return; // An action has started a later refresh.
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  patchSections(page ?? document.getElementById("disconnected").content.cloneNode(true));
  if (page) patchNode(document.querySelector("header"), page.querySelector("header"));
  document.title = page?.title ?? "maskvote: disconnected";
  document.dispatchEvent(new Event("page-refreshed"));
}

// A browser shows no reason if a link's download fails.
async function downloadFile(link) {
  try {
    const response = await fetch(link.href);
    if (!response.ok) throw new Error(await response.text());
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download: link.download }).click();
    setTimeout(() => URL.revokeObjectURL(href), FETCH_TIMEOUT_MS);
  } catch (error) {
    alert(`Cannot download ${link.download}: ${error.message}`);
  }
}

document.addEventListener("click", (event) => {
  const link = event.target.closest("a[download]");
  if (link) {
    event.preventDefault();
    downloadFile(link);
  }
});
// An earlier refresh would add the sections that the browser is still loading a second time.
document.addEventListener("DOMContentLoaded", () => (refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS)));
