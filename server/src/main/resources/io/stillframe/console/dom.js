// Builds elements and formats figures. Strings become text nodes, so no key or message is ever read as markup.

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function fill(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

/** `columns` maps each heading to a function of a row. */
export function table(rows, whenEmpty, columns) {
  if (rows.length === 0) return element("span", "quiet", whenEmpty);
  const headings = Object.keys(columns).map((heading) => element("th", "", heading));
  const cells = (row) => Object.values(columns).map((cell) => element("td", "", cell(row) ?? "–"));
  return element("table", "", element("tr", "", ...headings), ...rows.map((row) => element("tr", "", ...cells(row))));
}

export const badge = (kind, text) => element("span", `badge ${kind}`, text);
export const count = (number) => number.toLocaleString("en-US");
export const millis = (micros) => `${(micros / 1000).toFixed(1)} ms`;
export const clock = (atMillis) => new Date(atMillis).toISOString().slice(11, 19);
export const toMillis = (timestamp) => Number(BigInt(timestamp) / 1000000n);

export function time(timestamp) {
  return timestamp === "0" ? null : `${new Date(toMillis(timestamp)).toISOString().slice(0, 19)}Z`;
}

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, number)) / 10));
  return power === 0 ? `${number} B` : `${(number / 1024 ** power).toFixed(1)} ${"KMGTP"[power - 1]}iB`;
}

export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  if (whole < 60) return `${whole}s`;
  if (whole < 3600) return `${Math.floor(whole / 60)}m ${whole % 60}s`;
  if (whole < 86_400) return `${Math.floor(whole / 3600)}h ${Math.floor(whole / 60) % 60}m`;
  return `${Math.floor(whole / 86_400)}d ${Math.floor(whole / 3600) % 24}h`;
}
