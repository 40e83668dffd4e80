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

/** An element with the same index, tag and key is reused, so it keeps its focus and selection. */
export function patchChildren(parent, nodes) {
  const domNodes = [...parent.childNodes];
  for (const surplus of domNodes.slice(nodes.length)) surplus.remove();
  nodes.forEach((node, index) => {
    const previous = virtualNodes.get(domNodes[index]);
    const isReused =
      previous !== undefined && previous.tag === node.tag && previous.key === node.key;
    const domNode = isReused ? domNodes[index] : createDomNode(parent, node);
    if (node.tag) {
      patchChildren(domNode, node.children);
      patchAttributes(domNode, isReused ? previous.attributes : {}, node.attributes);
    } else if (domNode.data !== node) {
      domNode.data = node;
    }
    virtualNodes.set(domNode, node);
    if (!domNodes[index]) parent.append(domNode);
    else if (!isReused) domNodes[index].replaceWith(domNode);
  });
}

/** Moves the focus to the first element that matches `selector`, and scrolls it into view. */
export function focusElement(selector) {
  const element = document.querySelector(selector);
  element?.focus({ preventScroll: true });
  element?.scrollIntoView({ block: "nearest" });
}
