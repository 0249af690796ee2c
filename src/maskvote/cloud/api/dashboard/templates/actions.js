// Keeps the selection by ID while the list is refreshed and ranked again, and sends the dispatcher's actions.
"use strict";

const FIELDS_BY_ACTION = { assign_alarms: ["assignee"], close_alarms: ["outcome", "repaired"] };
const REQUIRED_FIELDS = { assignee: "Name the crew.", outcome: "Choose the outcome." };

const actionForm = document.getElementById("action-form");
let selectedIds = new Set();
let isSending = false;
// An action whose answer was lost keeps its ID when it is repeated, so that it applies once.
let unanswered = null;

function listCheckboxes() {
  return [...document.querySelectorAll("#alarm-table input")];
}

function showSelection() {
  const checkboxes = listCheckboxes();
  selectedIds = new Set(checkboxes.map(({ value }) => value).filter((id) => selectedIds.has(id)));
  for (const checkbox of checkboxes) checkbox.checked = selectedIds.has(checkbox.value);
  document.getElementById("selection").textContent = selectedIds.size ? `${selectedIds.size} selected` : "Select alarms or groups";
  for (const button of actionForm.querySelectorAll("button")) button.disabled = isSending || !selectedIds.size;
}

function showResult(text, state) {
  Object.assign(document.getElementById("action-result"), { textContent: text, className: `note ${state}` });
}

function buildCommand(action) {
  const command = { action, alarm_ids: [...selectedIds].sort() };
  for (const name of ["work_order", "comment", ...(FIELDS_BY_ACTION[action] ?? [])]) {
    const { value, validity } = actionForm.elements[name];
    if (validity.badInput) throw new Error("Complete the repair's date and time, or clear them.");
    if (value.trim()) command[name] = value.trim();
    else if (name in REQUIRED_FIELDS) throw new Error(REQUIRED_FIELDS[name]);
  }
  return command;
}

async function sendAction(button) {
  try {
    const command = buildCommand(button.value);
    const key = JSON.stringify(command);
    if (unanswered?.key !== key) unanswered = { key, id: crypto.randomUUID() };
    isSending = true;
    showSelection();
    showResult("Sending…", "muted");
    const body = JSON.stringify({ command_id: unanswered.id, command });
    const response = await fetch(location.pathname, { method: "POST", headers: { "Content-Type": "application/json" }, body });
    if (!response.ok) throw new Error(await response.text());
    unanswered = null;
    selectedIds.clear();
    actionForm.reset();
    await refreshPage();
    showResult(`${button.textContent}: done for ${command.alarm_ids.join(", ")}.`, "healthy");
  } catch (error) {
    showResult(error.message, "critical");
  } finally {
    isSending = false;
    showSelection();
  }
}

document.addEventListener("change", ({ target }) => {
  if (!target.matches("#alarm-table input")) return;
  selectedIds[target.checked ? "add" : "delete"](target.value);
  showSelection();
});
document.addEventListener("alarm-picked", ({ detail }) => {
  const checkbox = listCheckboxes().find(({ value }) => value === detail);
  checkbox?.click();
  checkbox?.scrollIntoView({ block: "nearest" });
});
document.addEventListener("page-refreshed", showSelection);
actionForm.addEventListener("click", ({ target }) => target.matches("button") && sendAction(target));
showSelection();
