// E2B's JavaScript SDK, unmodified. test_e2b.py runs each of these on a cluster.

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { createRequire } from "node:module";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const { Sandbox } = createRequire(import.meta.url)("e2b"); // only require looks in NODE_PATH

async function create(t, ...args) {
  const box = await Sandbox.create(...args);
  t.after(() => box.kill());
  return box;
}

async function untilEnded(box) {
  while (await box.isRunning()) await sleep(50);
}

test("create connect list and kill", async (t) => {
  const metadata = { "a b": randomUUID() };
  const box = await create(t, { metadata, envs: { WORD: "hi" } });
  const again = await Sandbox.connect(box.sandboxId);
  assert.equal((await again.commands.run("echo $WORD")).stdout, "hi\n");
  const listed = await Sandbox.list({ query: { metadata } }).nextItems();
  assert.deepEqual(listed.map((info) => [info.sandboxId, info.metadata]), [[box.sandboxId, metadata]]);
  assert.equal(await Sandbox.kill(box.sandboxId), true);
  await untilEnded(box);
  assert.equal(await Sandbox.kill(box.sandboxId), false);
});

test("timeout", async (t) => {
  const box = await create(t, { timeoutMs: 600_000 });
  const { startedAt, endAt } = await box.getInfo();
  assert.equal(Math.round((endAt - startedAt) / 10_000), 60);
  await box.setTimeout(1000);
  await untilEnded(box);
});

test("commands", async (t) => {
  const box = await create(t);
  await assert.rejects(box.commands.run("echo oops >&2; exit 3"), { exitCode: 3, stderr: "oops\n" });
  await assert.rejects(box.commands.run("sleep 600", { timeoutMs: 2000 }), { name: "TimeoutError" });
  const started = await box.commands.run("head -1", { background: true, stdin: true });
  await started.disconnect();
  const again = await box.commands.connect(started.pid);
  await box.commands.sendStdin(started.pid, "hi\n");
  assert.equal((await again.wait()).stdout, "hi\n");
  const endless = await box.commands.run("sleep 600", { background: true });
  assert.equal(await endless.kill(), true);
  await assert.rejects(endless.wait(), { exitCode: 137 });
});

test("terminal", async (t) => {
  const box = await create(t);
  let shown = "";
  const terminal = await box.pty.create({ rows: 24, cols: 80, onData: (data) => (shown += Buffer.from(data)) });
  await box.pty.resize(terminal.pid, { rows: 30, cols: 100 });
  await box.pty.sendInput(terminal.pid, Buffer.from("stty size; exit\n"));
  await terminal.wait();
  assert.match(shown, /30 100/);
});

test("files", async (t) => {
  const box = await create(t);
  const content = new Uint8Array(randomBytes(1 << 20));
  await box.files.write([{ path: "a/b", data: content.buffer }, { path: "a/c", data: "text" }]);
  await box.files.rename("a/b", "a/d");
  assert.deepEqual(await box.files.read("a/d", { format: "bytes" }), content);
  assert.deepEqual((await box.files.list("a")).map(({ name, size }) => [name, size]), [["c", 4], ["d", 1 << 20]]);
  await box.files.remove("a");
  assert.equal(await box.files.exists("a"), false);
  await assert.rejects(box.files.read("a/c"), /no such file/i);
});

test("backslashes in the names of several files", async (t) => {
  const box = await create(t);
  const names = ["a\\(1)", "b\\\\c", "d\\"];
  await box.files.write(names.map((path) => ({ path, data: "" })));
  assert.deepEqual((await box.files.list(".")).map(({ name }) => name), names);
});

test("an image is the template", async (t) => {
  const box = await create(t, process.env.IMAGE);
  assert.equal((await box.commands.run("whoami", { user: "agent" })).stdout, "agent\n");
});

test("pause and resume", async (t) => {
  const box = await create(t);
  assert.equal(await box.pause(), true);
  assert.equal(await box.isRunning(), false);
  await box.connect();
  assert.equal((await box.commands.run("echo back")).stdout, "back\n");
});

test("what is not served says so", async (t) => {
  const box = await create(t);
  assert.equal((await box.getMetrics())[0].memTotal, 512 << 20);
  await assert.rejects(box.files.watchDir(".", () => {}), /not served by Swarmbox/);
});
