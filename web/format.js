const compactFormat = new Intl.NumberFormat("en", {notation: "compact", maximumSignificantDigits: 3});

export const formatCount = (count) => count.toLocaleString("en");
export const formatCompactCount = (count) => compactFormat.format(count);
export const formatNumber = (value, digitCount = 6) => String(Number(value.toPrecision(digitCount)));

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${formatNumber(byteCount / 1000 ** exponent, 3)} ${units[exponent]}`;
}

export function formatTime(unixSeconds) {
  if (!unixSeconds) return "";
  const time = new Date(unixSeconds * 1000);
  return time.toDateString() === new Date().toDateString() ? time.toLocaleTimeString() : time.toLocaleString();
}
