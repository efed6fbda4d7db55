// Reads what is typed into the filter. A job must match each word, and one of the numbers of each kind.

function rangesIn(word) {
  if (!/^(\d+(-\d*)?,?)+$/.test(word.replace(/\d+/g, "0"))) return null;
  return word.split(",").filter(Boolean).map(part => part.split("-")).map(([from, to = from]) => [+from, to === "" ? Infinity : +to]);
}

// Numbers are members after "member" or "NAME:", and ids after "job". Bare ones are members, or the ids of jobs that
// are no members. One bare number alone may also be a member's id. A chain is listed as the leg that it has reached,
// which also goes by its first leg's id. Its other legs are listed by their own id alone, or with the word "legs".
function readFilter(text) {
  const words = [], numbers = {member: [], job: [], bare: []};
  let kind = "bare", hasAllLegs = false;
  for (const word of text.toLowerCase().split(/\s+/).filter(Boolean)) {
    const colon = word.lastIndexOf(":"), ranges = rangesIn(word.slice(colon + 1));
    if (/^(member|job)s?$/.test(word)) kind = word.replace(/s$/, "");
    else if (word === "legs") hasAllLegs = true;
    else if (ranges) numbers[colon < 0 ? kind : "member"].push(...ranges);
    else words.push(word.replace(/[,:]$/, ""));
    if (ranges && colon > 0) words.push(word.slice(0, colon));
  }
  const isIn = (ranges, number) => !ranges.length || ranges.some(([from, to]) => number !== null && from <= number && number <= to);
  const lone = numbers.bare.length === 1 && numbers.bare[0][0] === numbers.bare[0][1] ? numbers.bare[0][0] : NaN;
  // A simulated job is a member, and has an id such as m0137.
  const idOf = job => +job.id.replace(/\D/g, ""), memberOf = job => job.member ?? (isNaN(job.id) ? idOf(job) : null);
  const isNamedAlone = job => [...numbers.job, [lone, lone]].some(([from, to]) => from === to && (from === idOf(job) || String(from) === job.alias));
  return {
    matches: (job, textOf) => (job.is_present !== false || hasAllLegs || isNamedAlone(job)) && isIn(numbers.member, memberOf(job))
      && (isIn(numbers.job, idOf(job)) || [job.alias, job.first_leg].some(id => id && isIn(numbers.job, +id)))
      && (isIn(numbers.bare, job.member ?? idOf(job)) || idOf(job) === lone || job.alias === String(lone)
        || job.name.split(/\D+/).some(part => part && +part === lone && job.member === null))
      && words.every(word => textOf(job).includes(word)),
    nearness: job => +(job.member === lone),
  };
}
