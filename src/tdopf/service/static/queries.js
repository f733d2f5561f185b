// Polls the HTTP API. A reply is stored under the token and URL that requested it, so it can be shown under no other.

const RETRY_MS = 1000;
const PENDING_REFRESH_MS = 2000;
const POLL_TIMEOUT_MS = 7000;  // Longer than the 5 s for which a gateway waits for etcd.
const DOWNLOAD_TIMEOUT_MS = 30000;  // For a resource that is fetched once.

let clockOffsetMs = 0;

/** Return the gateway's time in Unix milliseconds. The clock of a wall display may be wrong. */
export const getGatewayTime = () => Date.now() + clockOffsetMs;

/**
 * One resource. `data` is undefined until the first reply, and null if the resource is absent or has expired. While
 * `data` cannot be refreshed, `failure` is `{since, status, message}`; the last two are undefined without a reply.
 */
class Query {
  data = undefined;
  failure = null;
  #text;
  #updatedAt = getGatewayTime();
  #controller = new AbortController();
  #timer = null;

  constructor(url, token, schedule, onChange) {
    Object.assign(this, { url, token, ...schedule, onChange });
    this.#refresh();
  }

  cancel() {
    this.#controller.abort();
    clearTimeout(this.#timer);
  }

  /** Send the next scheduled request now. */
  skipDelay() {
    if (this.#timer === null) return;
    clearTimeout(this.#timer);
    this.#refresh();
  }

  async #refresh() {
    this.#timer = null;
    const error = await this.#fetchData().catch(() => ({}));
    if (this.#controller.signal.aborted) return;
    const delay = error ? RETRY_MS : this.#getRefreshDelay();
    if (delay !== null) this.#timer = setTimeout(() => this.#refresh(), delay);
    this.failure = error && { ...error, since: this.#updatedAt };
    this.onChange();
  }

  #getRefreshDelay() {
    return this.refreshMs ?? (this.data === null || this.isPending?.(this.data) ? PENDING_REFRESH_MS : null);
  }

  /** Update `data` and return null, or return the gateway's error. Throw if no reply of the API arrives. */
  async #fetchData() {
    const timeoutMs = this.refreshMs ? POLL_TIMEOUT_MS : DOWNLOAD_TIMEOUT_MS;
    const response = await fetch(this.url, {
      headers: { Authorization: `Bearer ${this.token}` },
      cache: "no-store",
      signal: AbortSignal.any([this.#controller.signal, AbortSignal.timeout(timeoutMs)]),
    });
    const receivedAt = Date.now();
    const text = await response.text();
    const reply = text === this.#text ? this.data : JSON.parse(text);
    if (!response.ok && ![404, 410].includes(response.status)) return { status: response.status, message: reply.error };
    // An unchanged reply keeps its identity, which `renderIfChanged` compares.
    [this.data, this.#text] = [response.ok ? reply : null, text];
    if (response.headers.has("Date")) clockOffsetMs = Date.parse(response.headers.get("Date")) - receivedAt;
    this.#updatedAt = getGatewayTime();
    return null;
  }
}

/** The queries that the page shows. */
export class QuerySet {
  #queries = new Map();
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * Return `read(getQuery)`, and cancel and forget every query that `read` did not ask for.
   *
   * `getQuery(segments, {parameters, version, refreshMs, isPending})` starts the query if it is new. Without `refreshMs`,
   * a resource is fetched once for each `version`, and again only while it is absent or `isPending(data)`.
   */
  select(token, read) {
    const previous = this.#queries;
    this.#queries = new Map();
    const result = read((segments, { parameters = {}, version = null, refreshMs = null, isPending } = {}) => {
      const url = `v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(parameters)}`;
      const key = JSON.stringify([token, url, version]);
      const query = this.#queries.get(key) ?? previous.get(key) ?? new Query(url, token, { refreshMs, isPending }, this.#onChange);
      this.#queries.set(key, Object.assign(query, { refreshMs }));
      return query;
    });
    for (const [key, query] of previous) if (!this.#queries.has(key)) query.cancel();
    return result;
  }

  skipDelays() {
    for (const query of this.#queries.values()) query.skipDelay();
  }
}
