// Makes elements. Text enters the page only as text nodes, so no bank's key can become markup.

const SVG = "http://www.w3.org/2000/svg";

export const byId = (id) => document.getElementById(id);

export function html(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS(SVG, tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** A number with its thousands set off, any other value as it is, and a dash for none. */
export function shown(value) {
  return typeof value === "number"
    ? value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 })
    : (value ?? "–");
}

/** Fills a table. `columns` maps each heading to the function that gives a row's cell. */
export function fillTable(id, rows, columns) {
  const line = (tag, cells) => html("tr", ...cells.map((cell) => html(tag, shown(cell))));
  const cellsOf = (row) => Object.values(columns).map((cell) => cell(row));
  byId(id).replaceChildren(
    rows.length ? line("th", Object.keys(columns)) : line("td", ["None"]),
    ...rows.map((row) => line("td", cellsOf(row))),
  );
}
