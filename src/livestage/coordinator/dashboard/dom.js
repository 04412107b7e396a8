// Builds elements, and changes only the parts of the page that differ, which keeps the user's selection,
// focus and scroll position. Text from the cluster only ever becomes text nodes.

const SVG_TAGS = new Set(["svg", "polyline", "polygon", "rect", "title"]);

export const getElement = (id) => document.getElementById(id);

// The content security policy forbids the style attribute, but not the style object.
function setAttribute(element, name, value) {
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

export function createElement(tag, attributes, ...children) {
  const namespace = SVG_TAGS.has(tag) ? "http://www.w3.org/2000/svg" : "http://www.w3.org/1999/xhtml";
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...children.filter(Boolean));
  return element;
}

// Messages quote commands in backticks.
export const createMessage = (text) =>
  (text ?? "").split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

export function setContent(id, ...children) {
  const element = getElement(id);
  const template = createElement("div", {}, ...children);
  element.hidden = !template.hasChildNodes();
  updateChildren(element, template);
}

// A node is matched by its data-key, or else by its position.
const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;

function updateChildren(parent, template) {
  const expected = new Map([...template.childNodes].map((node, index) => [getKey(node, index), node]));
  const existing = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  for (const [key, node] of existing) if (!expected.has(key)) node.remove();
  let next = parent.firstChild;
  for (const [key, expectedNode] of expected) {
    const node = existing.get(key) ?? expectedNode;
    if (!node.isEqualNode(expectedNode)) updateNode(node, expectedNode);
    // Moving a node would end its selection, so the nodes in front of it move instead.
    if (node.parentNode === parent && getSelection().containsNode(node, true)) {
      while (next !== node) {
        next = next.nextSibling;
        next.previousSibling.remove();
      }
    }
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function updateNode(node, expected) {
  if (node.nodeType === Node.TEXT_NODE) {
    let offset = 0;
    while (node.data[offset] === expected.data[offset]) offset++;
    node.replaceData(offset, node.length - offset, expected.data.slice(offset));
    return;
  }
  for (const name of node.getAttributeNames()) if (!expected.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) if (node.getAttribute(name) !== value) setAttribute(node, name, value);
  updateChildren(node, expected);
}
