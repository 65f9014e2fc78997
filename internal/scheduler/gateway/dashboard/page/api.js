// Calls to the scheduler that served the page.

const timeoutMs = 5000;

export const saveToken = (token) => sessionStorage.setItem("token", token.trim());
export const hasToken = () => sessionStorage.getItem("token") !== null;

// get throws an Error, which has a status if the scheduler answered.
export async function get(path) {
  const headers = hasToken() ? { Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMs) });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: response.statusText }));
  throw Object.assign(new Error(message), { status: response.status });
}
