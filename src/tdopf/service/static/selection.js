// The selected grid and feeder. They are in the URL's fragment, which the browser never sends to a server.

const readFragment = () => new URLSearchParams(location.hash.slice(1));

export const getSelection = (kind) => readFragment().get(kind) || null;

export function setSelection(kind, name) {
  const fragment = readFragment();
  if (name === null) fragment.delete(kind);
  else fragment.set(kind, name);
  history.replaceState(null, "", `#${fragment}`);
}

/**
 * Return the one of `items` that the fragment names under `kind`, in any letter case, or null. If it names none, select
 * `defaultItem` and write it to the fragment, so that the link keeps its meaning when items are added.
 */
export function resolveSelection(kind, items, defaultItem) {
  if (getSelection(kind) === null && defaultItem) setSelection(kind, defaultItem.name);
  const name = getSelection(kind);
  const matches = items.filter((item) => item.name.toLowerCase() === name?.toLowerCase());
  return matches.length === 1 ? matches[0] : matches.find((item) => item.name === name) ?? null;
}
