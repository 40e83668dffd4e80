// The words for every code that the gateway or an answer can hold.

import { listMatches } from "./answers.js";

const MAX_NAMED_MEMBERS = 5;

export const formatCount = (count, noun, plural = `${noun}s`) =>
  `${count.toLocaleString("en")} ${count === 1 ? noun : plural}`;

export const formatList = (items) => new Intl.ListFormat("en-GB").format(items);

export const formatMembers = (silos) =>
  silos.length > MAX_NAMED_MEMBERS ? formatCount(silos.length, "member") : formatList(silos);

const formatUtc = (timestamp, options) =>
  new Date(timestamp).toLocaleString("en", { timeZone: "UTC", ...options });

export const formatMonth = (month) => formatUtc(month, { month: "short", year: "numeric" });

// "Dec 31, 26" would read as 2026.
export const formatDay = (day) => (day < "1000" ? day : formatUtc(day, { dateStyle: "medium" }));

export const formatTime = (timestamp) =>
  `${formatUtc(timestamp, { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" })} UTC`;

export const formatDates = ({ since, until }) =>
  [since && `from ${formatDay(since)}`, until && `until ${formatDay(until)}`]
    .filter(Boolean)
    .join(" ");

/** Returns the conditions on a query's records, such as "dated from Mar 1, 2026". */
export const formatFilters = ({ imported_since, ...dates }) =>
  [
    formatDates(dates) && `dated ${formatDates(dates)}`,
    imported_since && `imported since ${formatTime(1000 * imported_since)}`,
  ]
    .filter(Boolean)
    .join(" and ");

export const formatRecordCount = (count) =>
  count >= 10 ? "10 or more records" : formatCount(count, "record");

/** A refusal of the smallest question is the only proof that no other one fits. */
const isLimitReached = ({ code, size }) => size?.[code] <= 1;

function describeLimit(limit, error, ...remedies) {
  const { silos, resets_at, can_exclude } = error;
  const localTime = new Date(resets_at).toLocaleTimeString("en", { timeStyle: "short" });
  return [
    `Too little of today's limit on ${limit} remains at ${formatMembers(silos)}.`,
    ...remedies,
    can_exclude === false && "Too few members remain to answer without them.",
    `The limit resets at 00:00 UTC${resets_at ? `, which is ${localTime} your time` : ""}.`,
    "The question was sent, and members that searched it have counted it toward your limits.",
  ]
    .filter(Boolean)
    .join(" ");
}

const ASK_ADMINISTRATOR = "Ask your administrator.";
const TRY_AGAIN = "Try again shortly.";

// A title and a text for each error code. Without a text, the gateway's message is the text.
const ERRORS = {
  release_limit_exceeded: [
    "The daily limit is too low for this search.",
    (error) =>
      describeLimit(
        "records",
        error,
        !isLimitReached(error) &&
          `A member needs room for the most that it could return, so ${
            error.size?.[error.code] < 2
              ? "ask without the birth date, routing number or exclusion"
              : "ask for fewer subjects"
          }.`,
      ),
  ],
  lookup_limit_exceeded: [
    "The daily lookup limit is too low for this search.",
    (error) =>
      describeLimit(
        "lookups of cards and identity numbers",
        error,
        error.lookups?.length && `This question looks up ${formatList(error.lookups)}.`,
        error.size
          ? "If a number is an account or a phone, choose Edit search and set its Kind."
          : "If the numbers are accounts or phones, give their column that heading.",
        error.size && (isLimitReached(error) ? "Otherwise remove it." : "Or ask for fewer."),
      ),
  ],
  quorum_not_met: [
    "Too few members could be searched.",
    ({ silos }) => `The consortium gives no answer from so few. Missing: ${formatList(silos)}.`,
  ],
  overloaded: ["The consortium's service is busy.", TRY_AGAIN],
  unavailable: ["The consortium's service is unavailable.", TRY_AGAIN],
  answer_unreadable: ["The consortium's stores cannot supply its answer.", ASK_ADMINISTRATOR],
  unreachable: ["Your institution's gateway is unreachable.", "Check your connection."],
  timeout: ["Your institution's gateway did not respond.", TRY_AGAIN],
  too_many_requests: ["You have too many requests in progress.", TRY_AGAIN],
  request_too_large: ["This is too large to send.", "Split it into smaller parts."],
  invalid_request: [""],
  invalid_question: [""],
  question_too_long: [""],
  too_many_identifiers: ["Use Screening for a long list."],
  conflict: [""],
  unknown_silo: ["A member has left the consortium.", "Ask a new question."],
  not_found: ["Not found.", "Check that the link is complete."],
  forbidden: ["You have no access to this.", "Ask the person who sent the link to share it."],
  unauthenticated: ["Your session has ended.", "Sign in again. What you typed stays in this tab."],
  session_changed: ["Another person signed in.", "Reload the page."],
  credential_revoked: ["Your access was revoked.", ASK_ADMINISTRATOR],
  credential_expired: ["The gateway's credential has expired.", ASK_ADMINISTRATOR],
  invalid_credential: ["The consortium does not accept this gateway.", ASK_ADMINISTRATOR],
  member_inactive: ["Your institution's membership is not active.", ASK_ADMINISTRATOR],
  request_expired: ["The gateway's clock differs from the consortium's.", ASK_ADMINISTRATOR],
  storage_failed: ["The gateway cannot write to its disk.", ASK_ADMINISTRATOR],
  clipboard_failed: ["The browser did not allow copying.", "Select the text and copy it."],
  sign_in_forbidden: ["Your account is not authorized as an investigator.", ASK_ADMINISTRATOR],
  sign_in_unavailable: ["The identity provider is unavailable.", TRY_AGAIN],
  sign_in_access_denied: ["The identity provider declined the sign-in.", ASK_ADMINISTRATOR],
  sign_in_invalid_state: ["The sign-in expired or was started at another address.", "Try again."],
  sign_in_unauthenticated: ["The identity provider's response was invalid.", ASK_ADMINISTRATOR],
  sign_in_invalid_token: ["The name or the sign-in token is not valid.", "Check both."],
};
const DESK_ERROR = {
  title: "Your institution's silo, which holds its requests, is unavailable.",
  text: TRY_AGAIN,
};
const UNKNOWN_ERROR = ["The request failed.", "If it fails again, tell your administrator."];

const formatSentence = (text) => text.charAt(0).toUpperCase() + text.slice(1).replace(/\.?$/, ".");

export function describeError(error) {
  if (error.dependency === "desk") return DESK_ERROR;
  const [title, text = formatSentence(error.message)] = ERRORS[error.code] ?? UNKNOWN_ERROR;
  return {
    title: isLimitReached(error) ? "Daily limit reached." : title,
    text: typeof text === "function" ? text(error) : text,
  };
}

export const getErrorTitle = (code) => (ERRORS[code] ?? UNKNOWN_ERROR)[0];

export const OUTCOMES = {
  timeout: "did not reply in time",
  disconnected: "could not be reached",
  malformed_reply: "sent an invalid reply",
  superseded: "restarted during the search",
  suspended: "had no active membership",
  recovering: "had not yet recovered from a restart",
  paused: "had paused searches",
  overloaded: "had too many searches to run",
  truncated: "did not finish the search",
  failed: "had a search error",
  unsupported_filter: "did not support a filter of this question",
  expired: "received the question too late",
  limit_below_minimum: "had a daily limit below the agreed minimum",
  quota_forfeited: "forfeited your daily limit in repeated restarts",
  policy_mismatch: "had another version of the policy",
  analyzer_mismatch: "had another version of the software",
  blocked: "did not accept questions from you",
  excluded: "did not search, at your request",
};

/** The console leaves a member that missed one page out of the later ones. */
export const describeOutcome = (outcome, page) =>
  outcome === "excluded" && page > 1
    ? "was left out of this page, because it was not searched for an earlier one"
    : (OUTCOMES[outcome] ?? "did not search");

/** Returns a notice's reason without the remedies that name a field of the API. */
export const describeOmission = (reason) =>
  reason
    .replace(/(\. If that recurs,|, and) name (the|each) previous page's answer ID/, "")
    .replace(/Ask for this page again .*\(excerpt_silos\)/, "Ask again for a member's excerpt");

export const REASONS = {
  variant_spelling: "another spelling",
  incomplete_name: "only part of the name",
  namesakes_expected: "may be a namesake",
  common_name: "a common name",
  near_birth_date: "a similar birth date",
  partial_identifier: "only part of an identifier",
  doubtful_qualifier: "another birth date or routing number, whose owner is unclear",
};

export const NO_EXCERPT_REASONS = {
  match_only: () => "The member confirms this match, but does not release its text.",
  common_name: () => "Many people have this name. Add a birth date or an account to get one.",
  duplicate: ({ duplicate_of }) => `The text is the same as in [${duplicate_of}].`,
  excerpt_limit: () => "The answer had no room for it.",
  citation_limit: () => "The answer had room only for its reference.",
  // Answers of format 1 do not record the reason.
  unrecorded: () => "The member releases no text, or the answer had no room for it.",
};

// For each kind of query part: its name, and the words before its value in a subject's description.
export const PART_KINDS = {
  name: ["Name", ""],
  person: ["Person", ""],
  organization: ["Organization", ""],
  birth_date: ["Birth date", "born "],
  account: ["Account", "account "],
  routing_number: ["Routing number", "routing number "],
  phone: ["Phone", "phone "],
  identifier: ["Other identifier", ""],
  address: ["Address", ""],
  amount: ["Amount", ""],
  card: ["Card", "card "],
  card_last_four: ["Card's last four", "card ending in "],
  tax_id: ["Tax ID", "tax ID "],
  identity_document: ["Identity document", "identity document "],
  last_four: ["Last four digits", "number ending in "],
  prefix: ["Starts with", "starting with "],
  ip_range: ["IP range", "IP range "],
  phrase: ["Exact phrase", "phrase "],
};

export const COLUMN_ROLES = {
  ...Object.fromEntries(Object.entries(PART_KINDS).map(([kind, [name]]) => [kind, name])),
  subject: "Name or identifier",
  given_name: "First name",
  middle_name: "Middle name",
  surname: "Last name",
};

export const SCREENING_STATUSES = {
  match: "Match",
  possible: "Possible match",
  not_searched: "Not searched everywhere",
  rejected: "Unreadable cell",
  ignored: "Ignored cell",
};

/** Returns the words for a match's reason, or a rejection's cause without command-line options. */
export const describeScreeningReason = (reason) =>
  (reason === "not_asked" ? "not asked yet" : REASONS[reason]) ??
  reason.replace(/set --date-order.*/, "choose how dates are read");

/** Counts the notices, except that of undated records, which a date filter's own text implies. */
export const countOmissions = ({ not_searched = [] }) =>
  not_searched.filter(({ text }) => text !== "records without a date").length;

/** Returns the result in one line. It is no all-clear with a filter, or a member or part omitted. */
export function summarizeAnswer(answer) {
  const { contributed, audit, page = 1 } = answer;
  const matches = listMatches(answer);
  const fullMatches = matches.filter((match) => !match.is_partial);
  const otherCount = fullMatches.filter((match) => match.silo !== audit.member).length;
  const records = page > 1 ? `records on page ${page}` : "records";
  if (otherCount) {
    return `${formatCount(otherCount, "other member has", "other members have")} matching ${records}`;
  }
  const siloCount = Object.keys(audit.outcomes).length;
  let scope = countOmissions(answer) ? " for the part that was searched" : "";
  if (contributed.length < siloCount) {
    scope += ` among the ${contributed.length} of ${siloCount} members searched`;
  }
  const filters = formatFilters(answer.query ?? audit);
  if (filters) scope += `, in records ${filters}`;
  if (!matches.length) return `No matching ${records}${scope}`;
  if (page > 1) scope = ` on page ${page}${scope}`;
  if (!fullMatches.length) return `Only possible matches${scope}`;
  if (matches.length > 1) return `Only possible matches at other members${scope}`;
  return `Only your institution matches${scope}`;
}

/** Returns an e-mail that holds references, and no subject, excerpt or case reference. */
export function composeContactMessage(silo, references, { member, purpose }, person) {
  const lines = references.map(
    ({ reference, month }) => `  ${reference}${month ? ` (${formatMonth(month)})` : ""}`,
  );
  const paragraphs = [
    `Hello ${silo},`,
    `Your records matched our consortium search (purpose: ${purpose}). The references are:`,
    [...new Set(lines)].join("\n"),
    "Only your institution can resolve them. Could we discuss these records?",
    `${person.display_name}\n${member}`,
  ];
  return { subject: `Matching records: request from ${member}`, body: paragraphs.join("\n\n") };
}
