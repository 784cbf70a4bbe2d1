// DOM construction. Strings always become text nodes, so users' names cannot inject markup.

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createStateLabel(state) {
  const label = createElement("span", {className: "state"}, state);
  label.dataset.state = state;
  return label;
}

export function createProgressBar(value, maximum, text) {
  const bar = createElement("progress", {max: maximum || 1});
  bar.setAttribute("value", value);  // Without the attribute, which the property omits for 0, the bar is indeterminate.
  return createElement("span", {}, bar, text);
}

// `columns` is a list of {title, getCell(row), className}.
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", {className: "note"}, emptyText);
  const createRow = (tag, getContent) => createElement(
      "tr", {}, ...columns.map((column) => createElement(tag, {className: column.className ?? ""}, getContent(column))));
  return createElement(
      "table", {},
      createElement("thead", {}, createRow("th", (column) => column.title)),
      createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.getCell(row)))));
}

// Updates only the nodes that differ, which preserves the focus, the selection and a click in progress.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (!current.cloneNode().isEqualNode(child.cloneNode())) {
      current.replaceWith(child);
    } else if (!current.isEqualNode(child)) {
      updateChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
