// Virtual nodes, and the patch that makes the page equal to them. A string always becomes a text
// node, so members' text is never markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const PROPERTY_NAME = /^(on.*|value|checked)$/;
const virtualNodes = new WeakMap();

/** Returns a virtual node. Falsy children are empty, and keep their siblings' indexes stable. */
function createNode(tag, ...children) {
  const hasAttributes = children[0]?.constructor === Object && !children[0].tag;
  const { key, ...attributes } = hasAttributes ? children.shift() : {};
  return { tag, key, attributes, children: children.flat(Infinity).map((child) => child || "") };
}

/** `tags.p({ class: "muted" }, "text")` returns a virtual paragraph. Attributes are optional. */
export const tags = new Proxy({}, { get: (_, tag) => createNode.bind(null, tag) });

function createDomNode(parent, { tag }) {
  if (!tag) return document.createTextNode("");
  return document.createElementNS(tag === "svg" ? SVG_NAMESPACE : parent.namespaceURI, tag);
}

function patchAttributes(element, previous, next) {
  for (const name of Object.keys({ ...previous, ...next })) {
    const value = next[name] ?? null;
    if (PROPERTY_NAME.test(name)) {
      if (element[name] !== value) element[name] = value;
    } else if (value === null || value === false) {
      element.removeAttribute(name);
    } else if (value !== previous[name]) {
      element.setAttribute(name, value);
    }
  }
}

/** Returns, for each of `nodes`, the child of `parent` with its tag and its key or else its index. */
function findReusableNodes(parent, nodes) {
  const getIdentity = ({ tag, key }, index) => JSON.stringify([tag, key, key ?? index]);
  const children = new Map(
    [...parent.childNodes].map((child, index) => [
      getIdentity(virtualNodes.get(child) ?? { tag: "foreign" }, index),
      child,
    ]),
  );
  return nodes.map(getIdentity).map((identity) => {
    const child = children.get(identity);
    children.delete(identity);
    return child;
  });
}

/** A reused element keeps its focus, its selection and its open state. */
export function patchChildren(parent, nodes) {
  const reusedNodes = findReusableNodes(parent, nodes);
  const keptNodes = new Set(reusedNodes);
  for (const child of [...parent.childNodes]) if (!keptNodes.has(child)) child.remove();
  nodes.forEach((node, index) => {
    const domNode = reusedNodes[index] ?? createDomNode(parent, node);
    if (node.tag) {
      patchChildren(domNode, node.children);
      patchAttributes(domNode, virtualNodes.get(domNode)?.attributes ?? {}, node.attributes);
    } else if (domNode.data !== node) {
      domNode.data = node;
    }
    virtualNodes.set(domNode, node);
    const current = parent.childNodes[index] ?? null;
    if (current !== domNode) parent.insertBefore(domNode, current);
  });
}

/** Runs `update`. If that removes the focused element, its nearest remaining ancestor takes over. */
export function preserveFocus(update) {
  const path = [];
  for (let element = document.activeElement; element; element = element.parentElement) {
    path.push(element);
  }
  update();
  const target = path.find((element) => element.checkVisibility());
  const hasMoved = ![document.body, path[0]].includes(document.activeElement);
  if (!target || hasMoved || target === document.activeElement) return;
  if (target.tabIndex < 0) target.tabIndex = -1;
  target.focus({ preventScroll: true });
}

let lastFocusedElement; // Outside dialogs, so it is the control that opened the current one.
document.addEventListener("focusin", ({ target }) => {
  if (!target.closest("dialog")) lastFocusedElement = target;
});

/** Runs `update`, and keeps the focused or else the first `selector` element in view in position. */
export function preserveScrollPosition(selector, update) {
  const getTop = (element) => element.getBoundingClientRect().top;
  const isInViewport = (element) => getTop(element) >= 0 && getTop(element) < window.innerHeight;
  const elements = [lastFocusedElement, ...document.querySelectorAll(selector)].filter((element) =>
    element?.checkVisibility(),
  );
  const anchor = elements.find(isInViewport) ?? elements.findLast((element) => getTop(element) < 0);
  const top = anchor && getTop(anchor);
  update();
  if (anchor?.checkVisibility()) window.scrollBy(0, getTop(anchor) - top);
}

/** Moves the focus to the first element that matches `selector`, and scrolls it into view. */
export function focusElement(selector) {
  const element = document.querySelector(selector);
  element?.focus({ preventScroll: true });
  element?.scrollIntoView({ block: "nearest" });
}
