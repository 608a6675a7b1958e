// Asking the server, with the token that this tab holds.

const ANSWER_MS = { state: 5000, sheet: 60000, scan: 20000 };
const ARRAY_TYPES = { float32: Float32Array, float64: Float64Array };

export class TokenRefused extends Error {}

// Takes a token, or a whole link that ends in one.
export function rememberToken(text) {
  sessionStorage.setItem("token", text.trim().split("#token=").at(-1));
}

export const hasToken = () => sessionStorage.getItem("token") !== null;

// Plain HTTP to another machine may carry only a viewing token, since the cluster's own token runs code.
function maySend(token) {
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(location.hostname);
  return isLoopback || location.protocol === "https:" || /^[0-9a-f]{32}$/.test(token);
}

function decodeArrays(_key, value) {
  if (!(typeof value?.bytes === "string" && value.dtype in ARRAY_TYPES)) return value;
  const characters = atob(value.bytes);
  const bytes = new Uint8Array(characters.length);
  for (let at = 0; at < bytes.length; at++) bytes[at] = characters.charCodeAt(at);
  return new ARRAY_TYPES[value.dtype](bytes.buffer);
}

// Parts of the query that are null are left out.
export async function ask(path, query = {}) {
  const token = sessionStorage.getItem("token");
  if (/[^ -~]/.test(token)) throw new TokenRefused(); // A header cannot carry it, so it is not the token.
  if (!maySend(token)) throw new TokenRefused();
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== null));
  const response = await fetch(`${path}?${given}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(ANSWER_MS[path]),
  });
  if (response.status === 401) throw new TokenRefused();
  if (!response.ok) throw new Error(await response.text());
  // The page outlives its server, and must not keep offering the cluster's token to whoever takes the port.
  sessionStorage.setItem("token", response.headers.get("Viewing-Token"));
  return JSON.parse(await response.text(), decodeArrays);
}
