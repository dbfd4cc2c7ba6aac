//! The order in which waiting work gets a resource. A state machine without I/O.

use std::collections::BTreeMap;

use super::{ClientId, Priority};

/// Each class may always hold the capacity divided by this, even if the other classes hold all of it.
const SHARE_DIVISOR: usize = 8;

/// The units that a client holds, and the number of its last turn. The client with the least goes next.
type Rank = (usize, u64);

struct Client<Item> {
    rank: Rank,
    /// By position, each with its units.
    items: BTreeMap<u64, (usize, Item)>,
}

struct Class<Item> {
    /// The clients that hold units or have items.
    clients: BTreeMap<ClientId, Client<Item>>,
    /// The clients that have items.
    order: BTreeMap<Rank, ClientId>,
    held_units: usize,
    item_count: usize,
    turn_count: u64,
}

/// Items that wait for units of one resource, and the units that each client holds.
///
/// Each [`Priority`] always gets an eighth of the capacity, and the remainder goes to the most urgent.
/// Within a priority the client that holds least goes next, and equal clients go round robin. The
/// items of one client go by their position, which the caller assigns.
pub struct FairQueue<Item> {
    capacity: usize,
    classes: [Class<Item>; Priority::ALL.len()],
}

impl<Item> Class<Item> {
    /// Applies `change` to the client `id`, and keeps the order and the sums consistent.
    fn update_client<T>(&mut self, id: ClientId, change: impl FnOnce(&mut Client<Item>) -> T) -> T {
        self.turn_count += 1;
        let create_client = || Client { rank: (0, self.turn_count), items: BTreeMap::new() };
        let client = self.clients.entry(id).or_insert_with(create_client);
        let (old_rank, old_count) = (client.rank, client.items.len());
        let result = change(client);
        if client.rank.0 > old_rank.0 {
            client.rank.1 = self.turn_count;
        }
        self.held_units = self.held_units + client.rank.0 - old_rank.0;
        self.item_count = self.item_count + client.items.len() - old_count;
        self.order.remove(&old_rank);
        if !client.items.is_empty() {
            self.order.insert(client.rank, id);
        } else if client.rank.0 == 0 {
            self.clients.remove(&id);
        }
        result
    }
}

impl<Item> FairQueue<Item> {
    /// Creates the queue of a resource with `capacity` units.
    pub fn new(capacity: usize) -> Self {
        let create_class = |_| Class {
            clients: BTreeMap::new(),
            order: BTreeMap::new(),
            held_units: 0,
            item_count: 0,
            turn_count: 0,
        };
        Self { capacity, classes: Priority::ALL.map(create_class) }
    }

    /// Changes the capacity. Units that are held beyond it stay held.
    pub fn set_capacity(&mut self, capacity: usize) {
        self.capacity = capacity;
    }

    /// Returns the units that all classes hold.
    pub fn get_held_units(&self) -> usize {
        self.classes.iter().map(|class| class.held_units).sum()
    }

    /// Returns the number of items of all classes.
    pub fn count_items(&self) -> usize {
        self.classes.iter().map(|class| class.item_count).sum()
    }

    /// Returns the number of items of `priority`.
    pub fn count_class_items(&self, priority: Priority) -> usize {
        self.classes[priority as usize].item_count
    }

    /// Whether `priority` may take further units. The last item may end beyond the capacity, so that
    /// one of any size gets its turn.
    pub fn has_room(&self, priority: Priority) -> bool {
        self.get_held_units() < self.capacity || self.is_below_share(priority)
    }

    fn is_below_share(&self, priority: Priority) -> bool {
        self.classes[priority as usize].held_units < self.capacity.div_ceil(SHARE_DIVISOR)
    }

    /// Adds an `item` that needs `units`. No other item of `client` may have its `position`.
    pub fn push_item(
        &mut self,
        (priority, client): (Priority, ClientId),
        position: u64,
        units: usize,
        item: Item,
    ) {
        let insert = |client: &mut Client<Item>| client.items.insert(position, (units, item));
        let replaced = self.classes[priority as usize].update_client(client, insert);
        assert!(replaced.is_none(), "two items have position {position}");
    }

    /// Removes the next item for which there is room. Its client then holds its units.
    pub fn pop_item(&mut self) -> Option<Item> {
        let may_start =
            |&priority: &Priority| self.count_class_items(priority) > 0 && self.has_room(priority);
        let priority = Priority::ALL
            .into_iter()
            .filter(may_start)
            .min_by_key(|&it| !self.is_below_share(it))?;
        let class = &mut self.classes[priority as usize];
        let client = *class.order.values().next()?;
        class.update_client(client, |client| {
            let (_, (units, item)) = client.items.pop_first()?;
            client.rank.0 += units;
            Some(item)
        })
    }

    /// Removes the item at `position` without giving it units.
    pub fn remove_item(
        &mut self,
        (priority, client): (Priority, ClientId),
        position: u64,
    ) -> Option<Item> {
        let remove = |client: &mut Client<Item>| client.items.remove(&position);
        self.classes[priority as usize].update_client(client, remove).map(|(_, item)| item)
    }

    /// Removes the first items of each client of `priority`, for as long as `is_selected` accepts them.
    pub fn remove_first_items(
        &mut self,
        priority: Priority,
        mut is_selected: impl FnMut(&Item) -> bool,
    ) -> Vec<Item> {
        let (class, mut items) = (&mut self.classes[priority as usize], Vec::new());
        for client in Vec::from_iter(class.order.values().copied()) {
            class.update_client(client, |client| {
                while let Some(entry) =
                    client.items.first_entry().filter(|it| is_selected(&it.get().1))
                {
                    items.push(entry.remove().1);
                }
            });
        }
        items
    }

    /// Returns the item of `client` with the least position.
    pub fn get_first_item(&self, (priority, client): (Priority, ClientId)) -> Option<&Item> {
        let client = self.classes[priority as usize].clients.get(&client)?;
        client.items.values().next().map(|(_, item)| item)
    }

    /// Removes the last item of the client with the most, if `client` would still have no more than
    /// the mean with one further item.
    pub fn displace_item(&mut self, (priority, client): (Priority, ClientId)) -> Option<Item> {
        let class = &mut self.classes[priority as usize];
        let count_items = |id: &ClientId| class.clients.get(id).map_or(0, |it| it.items.len());
        let own_count = count_items(&client);
        let client_count = class.order.len() + usize::from(own_count == 0);
        if (own_count + 1) * client_count > class.item_count {
            return None;
        }
        let longest = class.order.values().copied().max_by_key(count_items)?;
        class.update_client(longest, |client| client.items.pop_last()).map(|(_, (_, item))| item)
    }

    /// Gives `client` units for which no item has waited.
    pub fn hold_units(&mut self, (priority, client): (Priority, ClientId), units: usize) {
        self.classes[priority as usize].update_client(client, |client| client.rank.0 += units);
    }

    /// Takes back `units` that `client` holds.
    pub fn release_units(&mut self, (priority, client): (Priority, ClientId), units: usize) {
        self.classes[priority as usize].update_client(client, |client| client.rank.0 -= units);
    }
}
