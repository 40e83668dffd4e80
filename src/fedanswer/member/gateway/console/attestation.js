// What the gateway verified about the enclave, in plain words.

import {
  createDescriptionList,
  createDisclosure,
  createElement,
  createNotice,
  formatTime,
} from "./dom.js";

const STATEMENTS = [
  "Code that the members approved wrote this answer. Each member checked that before it replied.",
  "A majority of replicas saved it, and the gateway verified its signed receipt.",
];
const SIMULATION_WARNING =
  "Software stands in for the secure hardware, so whoever administers the enclave machines " +
  "could read this answer or forge this evidence.";

/** `attestation` is undefined if the gateway did not verify the receipt. */
export function renderAttestation({ id, audit }, attestation) {
  const renderCode = (value) => value && createElement("code", {}, value);
  const statements = attestation
    ? STATEMENTS.map((statement) => createElement("p", {}, statement))
    : createNotice("error", "Receipt not verified.", "Reload the page to try again.");
  return createElement(
    "section",
    { className: "card stack small", ariaLabel: "Attestation" },
    createElement("h3", {}, "What was attested"),
    statements,
    attestation?.is_simulated &&
      createNotice("warning", "The hardware is simulated.", SIMULATION_WARNING),
    createDisclosure(
      "Technical details",
      createDescriptionList({
        "Answer ID": renderCode(id),
        Policy: `Version ${audit.policy_version}, quorum of ${audit.quorum}`,
        "Service ID": renderCode(audit.service_id),
        "Code that wrote the answer": renderCode(audit.measurement),
        "Code that signed the receipt": renderCode(attestation?.measurement),
        Platform: attestation?.platform,
        "Evidence issued": attestation && formatTime(attestation.issued_at),
      }),
    ),
  );
}
