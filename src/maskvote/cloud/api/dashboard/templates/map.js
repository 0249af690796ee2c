// Draws a marker for each listed alarm that has a position, or for the site of a sensor's page.
"use strict";

const MARKER_COLORS = { leak: "#c22a2a", uncertain: "#d98a00", silent: "#5d6878", clear: "#1a7f4b", closed: "#1a7f4b" };
const SITE_COLOR = "#2563c9";
const MAX_ZOOM = 19;
const FITTED_ZOOM = 16;
// A popup must fit beside the zoom buttons on a phone.
const POPUP_OPTIONS = { maxWidth: 200, autoPanPaddingTopLeft: [50, 5] };

const mapElement = document.getElementById("map");
const map = L.map(mapElement, { maxZoom: MAX_ZOOM, attributionControl: false });
const markers = L.featureGroup().addTo(map);
let drawnKey = null;
let isFitted = false;

// Leaflet takes a string for HTML, so users' text is passed as an element.
function createTextElement(text) {
  return Object.assign(document.createElement("bdi"), { textContent: text });
}

// A tap is the only way to read a marker on a phone, so it selects nothing. The popup's button does.
function createPopup(text, alarmId) {
  const popup = document.createElement("div");
  popup.append(createTextElement(text));
  if (!alarmId) return popup;
  const button = Object.assign(document.createElement("button"), { type: "button", textContent: "Select" });
  button.addEventListener("click", () => {
    map.closePopup();
    document.dispatchEvent(new CustomEvent("alarm-picked", { detail: alarmId }));
  });
  popup.append(" ", button);
  return popup;
}

function listPoints() {
  const site = document.querySelector("#site[data-position]");
  const rows = [...document.querySelectorAll(".alarm[data-position]")];
  const points = rows.map(({ dataset, cells }) => ({
    position: dataset.position,
    alarmId: dataset.alarm,
    color: MARKER_COLORS[dataset.state],
    text: [0, 1, 3].map((index) => cells[index].textContent.trim()).filter(Boolean).join(", "),
  }));
  return site && !points.length ? [{ position: site.dataset.position, color: SITE_COLOR, text: site.textContent }] : points;
}

function drawMarkers() {
  const points = listPoints();
  const missingCount = document.querySelectorAll(".alarm:not([data-position])").length;
  document.getElementById("map-note").textContent = missingCount
    ? `Listed alarms without a position: ${missingCount}. Add it with maskvote sensors update.`
    : points.length ? "" : "Nothing is on the map.";
  if (drawnKey === JSON.stringify(points)) return;
  drawnKey = JSON.stringify(points);
  mapElement.hidden = !points.length;
  map.invalidateSize();
  markers.clearLayers();
  // The most urgent alarm is drawn last, above the others.
  for (const { position, alarmId, color, text } of points.reverse()) {
    L.circleMarker(position.split(",").map(Number), { radius: 8, weight: 1, color: "#fff", fillColor: color, fillOpacity: 0.9 })
      .bindTooltip(createTextElement(text))
      .bindPopup(() => createPopup(text, alarmId), POPUP_OPTIONS)
      .on("popupopen", ({ target }) => target.closeTooltip())
      .addTo(markers);
  }
  if (points.length && !isFitted) {
    map.fitBounds(markers.getBounds(), { padding: [24, 24], maxZoom: FITTED_ZOOM });
    isFitted = true;
  }
}

L.control.scale({ imperial: false }).addTo(map);
if (mapElement.dataset.tileUrl) {
  L.tileLayer(mapElement.dataset.tileUrl, { maxZoom: MAX_ZOOM }).addTo(map);
  const attribution = createTextElement(mapElement.dataset.attribution).innerHTML;
  L.control.attribution({ prefix: false }).addAttribution(attribution).addTo(map);
}
document.addEventListener("page-refreshed", drawMarkers);
drawMarkers();
