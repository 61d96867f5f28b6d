// A click can replace the view, and the second of a double click then lands on whatever has taken its place.

const slowDoubleClick = 1000;
const sameSpot = 12;

/** Keeps such a click from pressing a button. */
export function ignoreStrayClicks() {
  /** @type {{click: MouseEvent, target: Node} | null} */
  let first = null;
  addEventListener("click", (click) => {
    const target = click.target;
    if (click.detail === 0 || !(target instanceof Element)) return; // a key, and not the mouse
    if (first && !first.target.isConnected && target.closest("button") && isSecondOf(first.click, click)) {
      click.preventDefault();
      click.stopPropagation();
    } else {
      first = { click, target };
    }
  }, { capture: true });
}

/**
 * A touch screen may not count its taps.
 * @param {MouseEvent} first
 * @param {MouseEvent} click
 */
function isSecondOf(first, click) {
  const moved = Math.hypot(click.clientX - first.clientX, click.clientY - first.clientY);
  return click.detail > 1 || moved <= sameSpot && click.timeStamp - first.timeStamp < slowDoubleClick;
}
