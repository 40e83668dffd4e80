// Converts between the API's Query and the editor's draft, in which a subject has one list of parts.

import { ApiError } from "./api.js";
import { PART_KINDS } from "./messages.js";

const NAME_KINDS = ["name", "person", "organization"];
const MASKED_KINDS = ["card", "tax_id", "identity_document"];

function listParts({ name, name_kind, birth_date, identifiers = [], exclusions = [] }) {
  const convertPart = (part) => (part.kind ? part : { kind: "identifier", value: part });
  return [
    name && { kind: name_kind, value: name },
    birth_date && { kind: "birth_date", value: birth_date },
    ...identifiers.map(convertPart),
    ...exclusions.map((part) => ({ ...convertPart(part), isExcluded: true })),
  ].filter(Boolean);
}

export function describeParts(parts) {
  const describePart = ({ kind, value, isExcluded }) => {
    const text = MASKED_KINDS.includes(kind) ? value.replace(/\w(?=.{4})/g, "*") : value;
    return `${isExcluded ? "but not " : ""}${PART_KINDS[kind][1]}${text}`;
  };
  return parts.map(describePart).join(", ");
}

export const describeSubject = (subject) => describeParts(listParts(subject));

const isValidDay = (text) => new Date(text).toJSON()?.slice(0, 10) === text;

/** Returns the API's Subject, or null if every part is blank. */
export function createSubject({ parts, is_partial }) {
  const filledParts = parts.filter((part) => part.value.trim());
  const subject = { identifiers: [], exclusions: [], is_partial };
  for (const { kind, value: text, isExcluded } of filledParts) {
    const value = text.trim();
    if (isExcluded) {
      subject.exclusions.push({ kind, value });
    } else if (NAME_KINDS.includes(kind) && !subject.name) {
      Object.assign(subject, { name: value, name_kind: kind });
    } else if (kind === "birth_date" && isValidDay(value) && !subject.birth_date) {
      subject.birth_date = value;
    } else {
      subject.identifiers.push({ kind, value });
    }
  }
  return filledParts.length ? subject : null;
}

export const createDraftSubject = (subject) => ({
  parts: listParts(subject),
  is_partial: subject.is_partial,
});

export function createDraft({ subjects = [], negated_terms = [], since, until, ...fields }) {
  return {
    pattern: "",
    is_ranking_only: false,
    not_searched: [],
    ...fields,
    subjects: subjects.map(createDraftSubject),
    negated_terms: negated_terms.join(" "),
    since: since ?? "",
    until: until ?? "",
  };
}

/** Throws ApiError if a birth date is neither a valid day nor a year. */
export function validateDraft(draft) {
  for (const { kind, value } of draft.subjects.flatMap((subject) => subject.parts)) {
    if (kind === "birth_date" && !/^\s*(\d{4})?\s*$/.test(value) && !isValidDay(value.trim())) {
      const message = `Write the birth date "${value}" as year-month-day, such as 1984-02-17.`;
      throw new ApiError({ code: "invalid_question", field: "question", message });
    }
  }
}

export function createQuery(draft, question) {
  const subjects = draft.subjects.map(createSubject).filter(Boolean);
  return {
    ...draft,
    question,
    subjects,
    negated_terms: draft.negated_terms.match(/[^\s,]+/g) ?? [],
    is_ranking_only: draft.is_ranking_only && subjects.length > 0,
    since: draft.since || null,
    until: draft.until || null,
  };
}

/** Returns each subject of `answers` with its holders, and the best finding of each holder. */
export function listHoldings(answers) {
  const holdersByLabel = new Map();
  const addSubject = (label) => holdersByLabel.set(label, holdersByLabel.get(label) ?? new Map());
  for (const { query, matches } of answers) {
    const labels = query?.subjects.map(describeSubject) ?? [];
    labels.forEach(addSubject);
    for (const { silo, subjects, identifiers, is_partial } of matches) {
      // An answer of format 1 has only the labels of the held subjects.
      for (const finding of subjects ?? identifiers.map((label) => ({ label, is_partial }))) {
        const label = labels[finding.subject] ?? finding.label;
        const holders = addSubject(label).get(label);
        const isBetter = !holders.has(silo) || holders.get(silo).is_partial > finding.is_partial;
        const isPartOfQuestion = query?.subjects[finding.subject].is_partial;
        if (isBetter) holders.set(silo, { ...finding, silo, isPartOfQuestion });
      }
    }
  }
  return [...holdersByLabel].map(([label, holders]) => ({
    label,
    holders: [...holders.values()].sort((first, second) => first.is_partial - second.is_partial),
  }));
}

/** Omits each answer that another of `answers` completes with late replies. */
export function omitSuperseded(answers) {
  const supersededIds = new Set(answers.map((answer) => answer.previous_answer_id));
  return answers.filter((answer) => !supersededIds.has(answer.id));
}
