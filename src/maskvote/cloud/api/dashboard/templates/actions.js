// Keeps the selection by ID while the list is refreshed and ranked again, and sends the dispatcher's actions.
"use strict";

const ROW_MARGIN_PX = 8;
const MAX_NAMED_ID_COUNT = 12;
const FIELDS_BY_ACTION = { assign_alarms: ["assignee"], close_alarms: ["outcome", "repaired"] };
const REQUIRED_FIELDS = { assignee: "Name the crew.", outcome: "Choose the outcome." };
const TEXT_NAMES = { assignee: "crew", work_order: "work order", comment: "comment" };
const UNUSED_FIELDS = {
  assign_alarms: "Only Assign stores the crew. Press it, or clear the crew.",
  close_alarms: "Only Close stores the outcome and the repair. Press it, or clear them.",
};

const actionBar = document.getElementById("actions");
const actionForm = document.getElementById("action-form");
// By the ID of each selected alarm or group: the revision of each of its alarms when it was selected.
// A refresh keeps them, since the dispatcher may not have noticed its changes.
const selectedRevisions = new Map();
let isSending = false;

function listCheckboxes() {
  return [...document.querySelectorAll("#alarm-table input")];
}

function readRevisions(checkbox) {
  const row = checkbox.closest("tr");
  const rows = row.matches(".group") ? [...row.parentElement.querySelectorAll(".alarm")] : [row];
  return rows.map(({ dataset }) => [dataset.alarm, Number(dataset.revision)]);
}

// The selected rows may be off the screen.
function describeSelection() {
  const ids = [...selectedRevisions.keys()];
  const omittedCount = ids.length - MAX_NAMED_ID_COUNT;
  return ids.slice(0, MAX_NAMED_ID_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function showSelection() {
  const checkboxes = listCheckboxes();
  const listedIds = new Set(checkboxes.map(({ value }) => value));
  const unlistedIds = [...selectedRevisions.keys()].filter((id) => !listedIds.has(id));
  for (const id of unlistedIds) selectedRevisions.delete(id);
  if (unlistedIds.length && !isSending) showResult(`No longer listed, and so no longer selected: ${unlistedIds.join(", ")}. Check the fields before your next action.`, "warning");
  for (const checkbox of checkboxes) checkbox.checked = selectedRevisions.has(checkbox.value);
  document.getElementById("selection").textContent = selectedRevisions.size ? `${selectedRevisions.size} selected` : "Select alarms or groups";
  document.getElementById("selected-ids").textContent = describeSelection();
  for (const button of actionForm.querySelectorAll("button")) button.disabled = isSending || !selectedRevisions.size;
}

// Returns the selected IDs whose alarms have changed since their selection.
function renewSelection() {
  const changed = listCheckboxes().filter(
    (checkbox) => selectedRevisions.has(checkbox.value) && String(readRevisions(checkbox).sort()) !== String(selectedRevisions.get(checkbox.value).sort()),
  );
  for (const checkbox of changed) selectedRevisions.set(checkbox.value, readRevisions(checkbox));
  return changed.map(({ value }) => value);
}

// Selected text would keep the list as it was before the action.
async function refreshList() {
  getSelection().removeAllRanges();
  await refreshPage();
}

function showResult(text, state) {
  const result = document.getElementById("action-result");
  Object.assign(result, { textContent: text, className: `note ${state}` });
  result.scrollIntoView({ block: "nearest" });
}

// A selection pins the action bar, which may then cover the selected row.
function revealCheckbox(checkbox) {
  checkbox.scrollIntoView({ block: "nearest" });
  const overlapPx = checkbox.getBoundingClientRect().bottom + ROW_MARGIN_PX - actionBar.getBoundingClientRect().top;
  if (overlapPx > 0) scrollBy(0, overlapPx);
}

function buildCommand(action) {
  // If an alarm is selected twice, its earlier revision counts.
  const expected_revisions = Object.fromEntries([...selectedRevisions.values()].reverse().flat());
  const command = { action, alarm_ids: [...selectedRevisions.keys()].sort(), expected_revisions };
  for (const [other, names] of Object.entries(FIELDS_BY_ACTION)) {
    if (other !== action && names.some((name) => actionForm.elements[name].value.trim())) throw new Error(UNUSED_FIELDS[other]);
  }
  for (const name of ["work_order", "comment", ...(FIELDS_BY_ACTION[action] ?? [])]) {
    const { value, validity, dataset } = actionForm.elements[name];
    // The attribute `maxlength` would cut pasted text without a message, and counts UTF-16 units.
    const { length } = [...value.trim()];
    if (length > Number(dataset.maxLength)) throw new Error(`The ${TEXT_NAMES[name]} has ${length} characters, but may have at most ${dataset.maxLength}.`);
    if (validity.badInput) throw new Error("Complete the repair's date and time, or clear them.");
    if (value.trim()) command[name] = value.trim();
    else if (name in REQUIRED_FIELDS) throw new Error(REQUIRED_FIELDS[name]);
  }
  return command;
}

async function sendAction(button) {
  try {
    const command = buildCommand(button.value);
    isSending = true;
    showSelection();
    showResult("Sending…", "muted");
    // The revisions let an action apply only once, also if its reply is lost and it is sent with a new ID.
    const body = JSON.stringify({ command_id: crypto.randomUUID(), command });
    const response = await fetch(location.pathname, { method: "POST", headers: { "Content-Type": "application/json" }, body });
    const text = await response.text();
    if (response.status === 400) {
      await refreshList();
      const changedIds = renewSelection();
      throw new Error(changedIds.length ? `${text}. Check ${changedIds.join(", ")} in the list before you press again.` : text);
    }
    if (!response.ok) throw new Error(text);
    selectedRevisions.clear();
    actionForm.reset();
    await refreshList();
    showResult(`${button.textContent}: done for ${text}.`, "healthy");
  } catch (error) {
    showResult(error.message, "critical");
  } finally {
    isSending = false;
    showSelection();
  }
}

document.addEventListener("change", ({ target }) => {
  if (!target.matches("#alarm-table input")) return;
  if (target.checked) selectedRevisions.set(target.value, readRevisions(target));
  else selectedRevisions.delete(target.value);
  showSelection();
  revealCheckbox(target);
});
document.addEventListener("alarm-picked", ({ detail }) => {
  const checkbox = listCheckboxes().find(({ value }) => value === detail);
  if (checkbox?.checked) revealCheckbox(checkbox);
  else checkbox?.click();
});
document.addEventListener("page-refreshed", showSelection);
// After Back, a cached page still has the filters that were typed for the next one.
addEventListener("pageshow", ({ persisted }) => persisted && document.querySelector("#filters form")?.reset());
actionForm.addEventListener("click", ({ target }) => target.matches("button") && sendAction(target));
showSelection();
