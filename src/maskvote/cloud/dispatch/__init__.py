"""From an alarm to a street, a crew and a label: groups, actions and the event stream."""
