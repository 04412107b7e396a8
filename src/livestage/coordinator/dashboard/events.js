// The event history, the newest first, under a heading for each day.

import { createElement, createMessage, setContent } from "./dom.js";
import { formatDate, formatTime } from "./format.js";

export function renderEvents(events, filter) {
  const rows = [];
  let day = null;
  for (const event of events.toSorted((a, b) => b.unix_time - a.unix_time || b.number - a.number)) {
    if (!event.message.toLowerCase().includes(filter.trim().toLowerCase())) continue;
    if (formatDate(event.unix_time) !== day) {
      day = formatDate(event.unix_time);
      rows.push(createElement("li", { class: "day", "data-key": day }, day));
    }
    rows.push(createElement("li", { "data-key": event.number, "data-severity": event.severity },
      createElement("time", {}, formatTime(event.unix_time)),
      createElement("span", { class: "marker", title: event.severity }),
      createElement("span", {}, ...createMessage(event.message))));
  }
  const placeholder = createElement("li", { class: "muted" }, filter ? "No loaded event matches." : "No event yet.");
  setContent("events", ...(rows.length ? rows : [placeholder]));
}
