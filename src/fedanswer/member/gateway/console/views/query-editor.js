// The controls that correct a draft's subjects and pattern.

import { removeSubject, updateDraft } from "../actions/form.js";
import { focusElement, tags } from "../dom.js";
import { PART_KINDS } from "../messages.js";
import { getIdentifierKind, NAME_KINDS } from "../query.js";
import { renderButton, renderField } from "./components.js";

const { div, fieldset, h3, input, label, legend, option, p, select, textarea } = tags;

// A number, a code or an e-mail address, with at most a label before it.
const IDENTIFIER =
  /^\s*((account|acct|phone|tel|card|ssn|tin|ein|iban|number|no)\W+)*(\P{L}*\d{3}\P{L}*|\S*(\d{3}|@)\S*)\s*$/iu;

function renderPart(part, replacePart) {
  const updatePart = (changes) => replacePart({ ...part, ...changes });
  // A number that is searched as a name finds nothing. `nameKind` is the kind to return to.
  const nameKind = NAME_KINDS.includes(part.kind) ? part.kind : part.nameKind;
  const setValue = (value) => {
    const kind =
      nameKind && IDENTIFIER.test(value) ? getIdentifierKind(value) : (nameKind ?? part.kind);
    updatePart({ value, kind, nameKind });
  };
  return div(
    { class: "part" },
    select(
      {
        "aria-label": "Condition",
        value: part.isExcluded ? "excluded" : "required",
        onchange: (event) => updatePart({ isExcluded: event.target.value === "excluded" }),
      },
      option({ value: "required" }, "With"),
      option({ value: "excluded" }, "Without"),
    ),
    select(
      {
        "aria-label": "Kind",
        value: part.kind,
        onchange: (event) => updatePart({ kind: event.target.value, nameKind: undefined }),
      },
      Object.entries(PART_KINDS).map(([value, [name]]) => option({ value }, name)),
    ),
    input({
      "aria-label": "Value",
      maxlength: 512,
      placeholder: part.kind === "birth_date" && "YYYY-MM-DD or YYYY",
      value: part.value,
      oninput: (event) => setValue(event.target.value),
    }),
  );
}

function renderSubject({ parts, is_partial }, subjectIndex, subjects) {
  const id = `subject-${subjectIndex}`;
  const setParts = (newParts) =>
    updateDraft({ subjects: subjects.with(subjectIndex, { parts: newParts, is_partial }) });
  const addPart = () => {
    setParts([...parts, { kind: "birth_date", value: "" }]);
    focusElement(`#${id} .part:last-child input`);
  };
  return fieldset(
    { id, class: "card stack compact" },
    legend({ class: "visually-hidden" }, `Subject ${subjectIndex + 1}`),
    is_partial && p({ class: "muted small" }, "Its holders are listed only as possible matches."),
    div(
      { class: "stack compact" },
      parts.map((part, index) =>
        renderPart(part, (newPart) => setParts(parts.with(index, newPart))),
      ),
    ),
    div(
      { class: "row spread" },
      renderButton("Add a detail", addPart, { class: "link" }),
      renderButton("Remove subject", () => removeSubject(subjectIndex), { class: "link" }),
    ),
  );
}

export function renderQueryEditor(draft, preview) {
  const hasMaskedValueChoice =
    preview?.optional_lookups.length || "searches_masked_values" in draft;
  const { subjects } = draft;
  const addSubject = () => {
    updateDraft({ subjects: [...subjects, { parts: [{ kind: "name", value: "" }] }] });
    focusElement(`#subject-${subjects.length} input`);
  };
  const renderInput = (text, id) => {
    const oninput = (event) => updateDraft({ [id]: event.target.value });
    return renderField(text, id === "pattern" ? textarea : input, {
      id,
      value: draft[id],
      oninput,
    });
  };
  const onchange = (event) => updateDraft({ is_ranking_only: !event.target.checked });
  return div(
    { class: "stack" },
    div(
      { class: "row spread" },
      div(
        h3("Subjects"),
        p({ class: "muted small" }, "A record matches any one subject, with all of its details."),
      ),
      renderButton("Add a subject", addSubject),
    ),
    div({ class: "stack compact" }, subjects.map(renderSubject)),
    renderInput("Pattern words", "pattern"),
    draft.pattern && renderInput("Of those, words that must not apply", "negated_terms"),
    draft.pattern &&
      subjects.length &&
      label(
        { class: "toggle" },
        input({ type: "checkbox", checked: !draft.is_ranking_only, onchange }),
        "Also list members that match only the pattern",
      ),
    hasMaskedValueChoice &&
      label(
        { class: "toggle" },
        input({
          type: "checkbox",
          checked: draft.searches_masked_values !== false,
          onchange: (event) => updateDraft({ searches_masked_values: event.target.checked }),
        }),
        "Also compare numbers with masked values",
      ),
  );
}
