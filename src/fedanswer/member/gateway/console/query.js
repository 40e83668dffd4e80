// Converts between the API's Query and the editor's draft, in which a subject has one list of parts.

import { ApiError } from "./api.js";
import { PART_KINDS } from "./messages.js";

export const NAME_KINDS = ["name", "person", "organization"];
const QUALIFIER_KINDS = ["birth_date", "routing_number"];
const NUMBER_IN_NAME = /\d{5}|(\d[ ./-]?){7}|\w@\w|^\P{L}*\d\P{L}*$/u;
const COMPANY_NUMBER =
  /\b(\d{5,8}|\d{4}-\d{4})\b(?=.*\b(inc|ltd|limited|llc|corp|corporation|co|lp)\W*$)/i;
const MASKED_LABEL = /^\s*(ssn|tin|ein|card)(\W+(number|no))?\W+(?=\d)/i;
const LABELLED_KINDS = ["identifier", "card", "tax_id"];
const REPLACED = "The asker replaced it.";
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

const isMainPart = ({ kind, isExcluded }) => !isExcluded && !QUALIFIER_KINDS.includes(kind);

/** Returns whether `subject` has a qualifier or an exclusion. */
export const isQualified = (subject) => !listParts(subject).every(isMainPart);

const getPartLabel = ({ kind, value }) =>
  MASKED_KINDS.includes(kind) ? value.replace(/\w(?=.{4})/g, "*") : value;

export function describeParts(parts) {
  const describePart = (part) =>
    `${part.isExcluded ? "but not " : ""}${PART_KINDS[part.kind][1]}${getPartLabel(part)}`;
  return parts.map(describePart).join(", ");
}

export const describeSubject = (subject) => describeParts(listParts(subject));

/** Returns the kind of a typed number. A masked value is found only without its label. */
export function getIdentifierKind(value) {
  const label = value.match(MASKED_LABEL)?.[1].toLowerCase();
  if (!label) return "identifier";
  return label === "card" ? "card" : "tax_id";
}

const isValidDay = (text) => new Date(text).toJSON()?.slice(0, 10) === text;

/** Returns the API's Subject, or null if every part is blank. */
export function createSubject({ parts, is_partial }) {
  const filledParts = parts.filter((part) => part.value.trim());
  const subject = { identifiers: [], exclusions: [], is_partial };
  for (const { kind, value: text, isExcluded } of filledParts) {
    const value = (LABELLED_KINDS.includes(kind) ? text.replace(MASKED_LABEL, "") : text).trim();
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
    originalParts: subjects.flatMap(listParts).filter(isMainPart),
    negated_terms: negated_terms.join(" "),
    since: since ?? "",
    until: until ?? "",
  };
}

/** Throws ApiError for a birth date that is no day or year, and for a typed name with a number. */
export function validateDraft(draft) {
  for (const { kind, value, nameKind } of draft.subjects.flatMap((subject) => subject.parts)) {
    if (kind === "birth_date" && !/^\s*(\d{4})?\s*$/.test(value) && !isValidDay(value.trim())) {
      const message = `Write the birth date "${value}" as year-month-day, such as 1984-02-17.`;
      throw new ApiError({ code: "invalid_question", field: "question", message });
    }
    // `nameKind` is set only on a value that was typed since its kind was chosen.
    if (kind === nameKind && NUMBER_IN_NAME.test(value.replace(COMPANY_NUMBER, ""))) {
      const message = `"${value}" is no name. Set its Kind, or make the number a subject by itself.`;
      throw new ApiError({ code: "invalid_question", field: "question", message });
    }
  }
}

const getKey = ({ value }) => value.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");

/** A value that the asker overwrote is still in the question, so the answer must say it is unsearched. */
function listReplacedParts(originalParts, subjects, notices) {
  const listedSubjects = [...subjects, ...notices.flatMap((notice) => notice.subject ?? [])];
  const keys = new Set(listedSubjects.flatMap(listParts).map(getKey));
  const texts = originalParts
    .filter((part) => !keys.has(getKey(part)))
    .map((part) => describeParts([part]));
  return [...new Set(texts)].map((text) => ({ text, reason: REPLACED }));
}

const getSubjectKey = (subject) => listParts(subject).map(getKey).sort().join(" ");

/** Returns the notices of `draft`, without those of values that the asker has since added. */
export function listOpenNotices(draft) {
  const subjects = draft.subjects.map(createSubject).filter(Boolean);
  const searchedTexts = subjects.flatMap(listParts).map((part) => describeParts([part]));
  const searchedKeys = subjects.filter((subject) => !subject.is_partial).map(getSubjectKey);
  return draft.not_searched.filter(({ text, reason, subject }) =>
    subject
      ? !searchedKeys.includes(getSubjectKey(subject))
      : reason !== REPLACED || !searchedTexts.includes(text),
  );
}

export function createQuery({ originalParts, ...draft }, question) {
  const subjects = draft.subjects.map(createSubject).filter(Boolean);
  const notices = listOpenNotices(draft);
  return {
    ...draft,
    question,
    subjects,
    not_searched: [...notices, ...listReplacedParts(originalParts, subjects, notices)],
    cues: undefined, // The gateway derives them from the pattern.
    negated_terms: (draft.pattern.trim() && draft.negated_terms.match(/[^\s,]+/g)) || [],
    is_ranking_only: draft.is_ranking_only && subjects.length > 0,
    since: draft.since || null,
    until: draft.until || null,
  };
}
