"""A scheduler that reads or writes state that is not its own."""

from torch.optim import lr_scheduler

from livestage.compute.state.attribute_values import MAX_ATTRIBUTE_CHARACTERS


class ObservingScheduler(lr_scheduler.LRScheduler):
    def __init__(self, optimizer, action):
        self.action, self.history = action, []
        super().__init__(optimizer)

    def get_lr(self):
        parameter, value = self.optimizer.param_groups[0]["params"][0], 0.1
        match self.action if self.last_epoch == 2 else None:
            case "read_weight":
                value = parameter.detach().norm().item()
            case "read_momentum":
                value = self.optimizer.state.get(parameter)["momentum_buffer"].norm().item()
            case "write_weight":
                parameter.data.mul_(0.5)
            case "write_momentum":
                self.optimizer.state[parameter]["momentum_buffer"].zero_()
            case "clear_state":
                self.optimizer.state.clear()
            case "keep_history":
                self.history += ["0" * MAX_ATTRIBUTE_CHARACTERS]
        return [group["lr"] / (1 + value + len(self.history)) for group in self.optimizer.param_groups]
