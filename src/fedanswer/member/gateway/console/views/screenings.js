// The upload of a list, and the progress and result of each screening.

import {
  deleteScreening,
  downloadResult,
  resumeScreening,
  updateScreeningForm,
  uploadList,
} from "../actions/screenings.js";
import { getFragment } from "../actions/navigation.js";
import { tags } from "../dom.js";
import {
  describeScreeningReason,
  formatCount,
  formatList,
  formatMonth,
  formatTime,
  SCREENING_STATUSES,
} from "../messages.js";
import { getRequest, state } from "../state.js";
import {
  createSubmitHandler,
  renderButton,
  renderDescriptions,
  renderError,
  renderField,
  renderNotice,
  renderRead,
  renderText,
} from "./components.js";

const { a, bdi, button, code, div, form, h2, h3, input, li, option, p, progress, select, ul } =
  tags;
const { table, tbody, td, th, thead, tr } = tags;

const DATE_ORDERS = { "": "Reject", mdy: "Month first", dmy: "Day first" };
const COLUMNS = ["Row", "Subject", "Result", "Member", "Details", "Reference"];

function renderUploadForm() {
  const values = state.screeningForm;
  const { isPending, error } = getRequest("upload");
  const renderInput = (text, control, id, attributes, ...children) => {
    const oninput = (event) => updateScreeningForm({ [id]: event.target.value });
    return renderField(
      text,
      control,
      { id, ...attributes, value: values[id], oninput },
      error,
      children,
    );
  };
  const fileAttributes = {
    id: "content",
    type: "file",
    required: true,
    accept: ".csv,.tsv,.txt,.xlsx,.json",
  };
  const dateOptions = Object.entries(DATE_ORDERS).map(([value, text]) => option({ value }, text));
  const onsubmit = createSubmitHandler((_, { elements }) => uploadList(elements.content));
  return form(
    { class: "card stack no-print", autocomplete: "off", spellcheck: "false", onsubmit },
    values.screening_id &&
      renderNotice(
        "information small",
        "Choose the same file to resume.",
        "Rows that were already asked are not charged again.",
        renderButton("Cancel", () => updateScreeningForm({ screening_id: null })),
      ),
    renderField("List, as CSV or xlsx", input, fileAttributes, error),
    div(
      { class: "fields" },
      renderInput("Purpose", input, "purpose", { required: true, maxlength: 256 }),
      renderInput("Case reference", input, "case_reference", { maxlength: 256 }),
      renderInput("Dates like 03/04/1984", select, "date_order", {}, dateOptions),
      button(
        { class: "primary", disabled: isPending },
        isPending ? "Uploading…" : "Screen the list",
      ),
    ),
    !error?.field && renderError(error, "upload-error"),
  );
}

function renderRow({
  row,
  subject,
  status,
  silo,
  month,
  reasons,
  not_searched,
  reference,
  answer_id,
}) {
  const notes = [
    month && formatMonth(month),
    not_searched.length && `lacks ${formatCount(not_searched.length, "member")}`,
    ...reasons.map(describeScreeningReason),
  ];
  return tr(
    td(`${row}`),
    td(bdi(renderText(subject))),
    td(SCREENING_STATUSES[status]),
    td(silo),
    td({ class: "muted" }, notes.filter(Boolean).join(" · ")),
    td(reference && a({ href: getFragment("answer", answer_id) }, code(reference))),
  );
}

function renderResult({ total_count, row_counts, unsearched_silos, first_rows }) {
  const counts = Object.entries(SCREENING_STATUSES).map(([status, text]) => [
    text,
    row_counts[status] ?? 0,
  ]);
  const totals = [["Subjects", total_count], ...counts].map(([text, count]) => [
    text,
    count.toLocaleString("en"),
  ]);
  const rowCount = counts.reduce((sum, [, count]) => sum + count, 0);
  return [
    renderDescriptions(Object.fromEntries(totals), "totals"),
    unsearched_silos.length &&
      renderNotice(
        "warning small",
        "Some subjects were not searched at",
        `${formatList(unsearched_silos)}.`,
      ),
    first_rows.length &&
      div(
        { class: "scrollable", tabindex: 0 },
        table(
          thead(tr(COLUMNS.map((name) => th({ scope: "col" }, name)))),
          tbody(first_rows.map(renderRow)),
        ),
      ),
    rowCount > first_rows.length &&
      p({ class: "muted small" }, `The download has all ${formatCount(rowCount, "row")}.`),
  ];
}

function renderProgress({ finished_count, total_count, error }) {
  return [
    progress({ "aria-label": "Progress", max: total_count, value: finished_count }),
    p(
      { class: "muted small" },
      `${finished_count.toLocaleString("en")} of ${formatCount(total_count, "subject")}`,
    ),
    renderError(error),
  ];
}

const renderMissingList = () =>
  p(
    { class: "muted" },
    "The gateway keeps no list on disk, and no longer has this one. Resume with the same file.",
  );

const RENDERERS = {
  running: renderProgress,
  stopped: renderProgress,
  finished: renderResult,
  needs_list: renderMissingList,
};

function renderScreening(screening) {
  const canResume = ["stopped", "needs_list"].includes(screening.state);
  return li(
    { class: "card stack screening", key: screening.id },
    div(
      { class: "row spread" },
      div(
        h3(bdi(screening.file_name || "Earlier screening")),
        p({ class: "muted small" }, formatTime(screening.started_at)),
      ),
      div(
        { class: "row" },
        screening.state === "finished" &&
          renderButton("Download results", () => downloadResult(screening)),
        canResume && renderButton("Resume", () => resumeScreening(screening)),
        renderButton("Remove", () => deleteScreening(screening)),
      ),
    ),
    RENDERERS[screening.state](screening),
  );
}

export function renderScreenings() {
  return [
    div(
      h2("Screening"),
      p(
        { class: "muted" },
        "Ask all members about a list with columns such as account, name, birth date or phone.",
      ),
    ),
    renderUploadForm(),
    renderRead("screenings", (screenings) =>
      ul({ class: "plain stack" }, screenings.map(renderScreening)),
    ),
  ];
}
