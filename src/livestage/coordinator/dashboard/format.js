// Numbers, durations and dates. Times are in the browser's time zone.

const createDateFormat = (options) => {
  const format = new Intl.DateTimeFormat("en-GB", options);
  return (unixTime) => format.format(unixTime * 1000);
};

export const formatTime = createDateFormat({ timeStyle: "medium" });
export const formatDate = createDateFormat({ dateStyle: "full" });
export const formatDateTime = createDateFormat(
  { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" });
export const formatNumber = (value) => Number(value.toPrecision(3)).toString();
export const formatInteger = (value) => value.toLocaleString("en");
export const formatCount = (count, noun, plural = `${noun}s`) => `${formatInteger(count)} ${count === 1 ? noun : plural}`;
export const formatBytes = (value) => (value < 1e9 ? `${formatNumber(value / 1e6)} MB` : `${formatNumber(value / 1e9)} GB`);

export function formatDuration(seconds) {
  const [unit, size] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.max(0, Math.round(seconds / size))} ${unit}`;
}

export function formatSeconds(seconds) {
  return seconds < 1 ? `${formatNumber(seconds * 1000)} ms` : `${formatNumber(seconds)} s`;
}
