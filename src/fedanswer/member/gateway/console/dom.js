// Element construction. A string always becomes a text node, so members' text is never markup.

export const getElement = (id) => document.getElementById(id);

/** Returns a new element. Nested arrays of children are flattened and falsy ones are omitted. */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity).filter(Boolean));
  return element;
}

export function createButton(label, onclick) {
  return createElement("button", { type: "button", className: "no-print", onclick }, label);
}

export function createNotice(severity, title, text, ...buttons) {
  const message = createElement("p", {}, createElement("strong", {}, title), " ", text);
  return createElement("div", { className: `notice ${severity} row spread` }, message, buttons);
}

/** Returns a description list of the entries that have a value. */
export function createDescriptionList(entries) {
  const items = Object.entries(entries)
    .filter(([, value]) => value)
    .map(([term, value]) =>
      createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value)),
    );
  return createElement("dl", {}, items);
}

export function createDisclosure(summary, ...children) {
  return createElement("details", {}, createElement("summary", {}, summary), children);
}

export function formatTime(timestamp) {
  const options = { dateStyle: "medium", timeStyle: "short", timeZone: "UTC", hourCycle: "h23" };
  return `${new Date(timestamp).toLocaleString(undefined, options)} UTC`;
}

export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
