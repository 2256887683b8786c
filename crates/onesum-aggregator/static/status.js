// Renders /v1/status once a second. Server text is only ever assigned to `textContent`.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MIN_MEMBER_COUNT = 1000;
const PLOT = { left: 50, top: 10, bottom: 195 };

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en-US");
const formatSeconds = (milliseconds) => `${formatNumber(Math.ceil(milliseconds / 1000))} s`;
const describeState = (error, healthyText) => ({ text: error ?? healthyText, isGood: !error });

/** Fills `element` from a string, or from `{text, isGood}` to colour it. */
function setContent(element, content) {
  element.textContent = content.text ?? content;
  element.classList.toggle("good", content.isGood === true);
  element.classList.toggle("bad", content.isGood === false);
}

function renderTable(id, rows, emptyText = "Not probed yet") {
  const body = getElement(id);
  body.replaceChildren();
  if (rows.length === 0) {
    Object.assign(body.insertRow().insertCell(), { colSpan: 4, textContent: emptyText });
  }
  for (const cells of rows) {
    const row = body.insertRow();
    cells.forEach((content) => setContent(row.insertCell(), content));
  }
}

function renderOpenRound(round) {
  setContent(getElement("round"), `Round ${round.round}`);
  setContent(getElement("members"), formatNumber(round.member_count));
  setContent(getElement("remaining"), round.is_awaiting_model ? "paused" : formatSeconds(round.remaining_ms));
  setContent(getElement("model"), round.is_awaiting_model ? "awaited" : (round.model_digest?.slice(0, 12) ?? "none"));

  const maxCount = Math.ceil((1.1 * Math.max(round.member_count, MIN_MEMBER_COUNT)) / 500) * 500;
  // The plot is drawn in pixels, so that its labels keep their size on a narrow screen.
  const right = getElement("plot").clientWidth;
  const scaleTime = (ms) => PLOT.left + (right - PLOT.left) * Math.min(ms / round.duration_ms, 1);
  const scaleCount = (count) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * count) / maxCount;
  const samples = [...round.member_history, [round.duration_ms - round.remaining_ms, round.member_count]];
  getElement("history").setAttribute("points", samples.map(([ms, count]) => `${scaleTime(ms)},${scaleCount(count)}`).join(" "));
  getElement("floor").setAttribute("d", `M${PLOT.left} ${scaleCount(MIN_MEMBER_COUNT)}H${right}`);
  getElement("axes").setAttribute("d", `M${PLOT.left} ${PLOT.top}V${PLOT.bottom}H${right}`);
  getElement("floor-label").setAttribute("y", scaleCount(MIN_MEMBER_COUNT) - 5);
  setContent(getElement("floor-label"), `minimum of ${formatNumber(MIN_MEMBER_COUNT)} members`);
  setContent(getElement("count-label"), formatNumber(maxCount));
  setContent(getElement("duration-label"), formatSeconds(round.duration_ms));
}

/** Lists the tasks if there are several. Each name links to the page of that task. */
function renderTasks(tasks) {
  getElement("task-list").hidden = tasks.length < 2;
  const describeActivity = (task) => {
    if (task.is_awaiting_confirmation) return "awaits a confirmation";
    return task.open_round?.is_awaiting_model ? "awaits its model" : task.state;
  };
  renderTable("tasks", tasks.map((task) => [
    "",
    describeState(task.unready_reason, describeActivity(task)),
    task.open_round?.round ?? "–",
    task.open_round ? formatNumber(task.open_round.member_count) : "–",
  ]));
  tasks.forEach((task, index) => {
    const link = { href: `?${new URLSearchParams({ task: task.name })}`, textContent: task.name };
    getElement("tasks").rows[index].cells[0].append(Object.assign(document.createElement("a"), link));
  });
}

function renderStatus(status) {
  setContent(getElement("node"), `${status.node} · version ${status.version} · task ${status.task} (${status.task_digest.slice(0, 12)})`);
  setContent(getElement("readiness"), describeState(status.unready_reason, status.open_round ? "Taking uploads" : "The task is retired"));
  renderTasks(status.tasks);
  setContent(getElement("dimension"), formatNumber(status.dimension));
  if (status.open_round) {
    renderOpenRound(status.open_round);
  }

  updateCurves(status.outcomes);

  const canVote = (replica) => ["member", "repairing"].includes(replica.membership);
  const voterCount = status.replicas.filter(canVote).length;
  const quorumSize = Math.floor(status.replicas.length / 2) + 1;
  setContent(getElement("quorum"), {
    text: `${voterCount} of ${status.replicas.length} can vote; ${quorumSize} are needed`,
    isGood: voterCount >= quorumSize,
  });
  renderTable("replicas", status.replicas.map((replica, index) => [
    index,
    describeState(replica.error, "up"),
    replica.next_round ?? "–",
    replica.peak_memory_bytes ? `${(replica.peak_memory_bytes / 1e6).toFixed(1)} MB` : "–",
  ]));
  setContent(getElement("map"), `cluster map version ${status.map_version ?? "unknown"}`);
  renderTable("stores", [...status.stores, ...status.ledger_members].map((store) => [
    store.name,
    describeState(store.error, store.is_draining ? "draining" : store.is_leader ? "up, leader" : "up"),
    store.zone ?? "–",
    store.latency_us == null ? "–" : `${(store.latency_us / 1e3).toFixed(1)} ms`,
  ]));
  renderTable("outcomes", status.outcomes.map((outcome) => [
    outcome.round,
    describeState(outcome.abort_reason && `aborted: ${outcome.abort_reason.replaceAll("_", " ")}`, "published"),
    formatNumber(outcome.member_count),
  ]), "No round has ended");
}

async function refreshStatus() {
  let isStale = false;
  try {
    const response = await fetch(`v1/status${location.search}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const reply = await response.json();
    isStale = !response.ok;
    if (isStale) {
      setContent(getElement("readiness"), describeState(reply.detail));
    } else {
      renderStatus(reply);
    }
  } catch {
    isStale = true;
    setContent(getElement("readiness"), describeState("The aggregator is not responding"));
  }
  document.querySelector("main").classList.toggle("stale", isStale);
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
