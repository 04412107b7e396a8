"""Small unmodified models from `transformers`."""

from typing import ClassVar

import numpy as np
import torch
import transformers

from livestage.compute.model import ModuleModel

VOCABULARY_SIZE = 50
SIZES = {
    "vocab_size": VOCABULARY_SIZE,
    "bos_token_id": 0,
    "eos_token_id": 0,
    "max_position_embeddings": 16,
    "hidden_size": 16,
    "intermediate_size": 32,
    "num_hidden_layers": 4,
    "num_attention_heads": 2,
}
ARCHITECTURES = {
    "llama": {},
    "rwkv": {"rescale_every": 2, "context_length": 16},
    "gpt2": {"attn_pdrop": 0.0, "embd_pdrop": 0.0, "resid_pdrop": 0.0},
    "bert": {"is_decoder": True, "hidden_dropout_prob": 0.0, "attention_probs_dropout_prob": 0.0},
}


def create_token_batch(seed, row_count=8, length=7, is_padded=True):
    generator = np.random.default_rng(seed)
    lengths = generator.integers(2 if is_padded else length, length + 1, (row_count, 1))
    tokens = generator.integers(1, VOCABULARY_SIZE, (row_count, length))
    return {"tokens": tokens, "mask": (np.arange(length) < lengths).astype(np.int64)}


def create_config(architecture, **options):
    return transformers.AutoConfig.for_model(architecture, **SIZES, **ARCHITECTURES[architecture], **options)


class LanguageModel(ModuleModel):
    source_modules = (__name__,)
    variable_dimensions: ClassVar = {"tokens": [1], "mask": [1]}
    snapshot_names: ClassVar = {"lm_head.weight": "model.embed_tokens.weight"}

    def __init__(self, architecture="llama"):
        self.architecture = architecture

    def build_module(self):
        config = create_config(self.architecture, tie_word_embeddings=False)
        return transformers.AutoModelForCausalLM.from_config(config)

    build_unsplit = build_module

    def create_example_batch(self):
        return create_token_batch(0, is_padded=False)

    def get_inputs(self, batch):
        return {"input_ids": batch["tokens"], "attention_mask": batch["mask"], "use_cache": False}

    def compute_loss(self, output, batch):
        labels = batch["tokens"].masked_fill(batch["mask"] == 0, -100)
        return torch.nn.functional.cross_entropy(output.logits[:, :-1].transpose(1, 2), labels[:, 1:])

    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), 0.1, momentum=0.9)


class WeightedLanguageModel(LanguageModel):
    def compute_loss_weight(self, batch):
        return batch["mask"][:, 1:].sum()


class TiedLanguageModel(WeightedLanguageModel):
    snapshot_names: ClassVar = {}

    def build_module(self):
        if self.architecture == "t5":
            sizes = {"d_model": 16, "d_kv": 8, "d_ff": 32, "num_layers": 2, "num_heads": 2}
            config = transformers.T5Config(vocab_size=VOCABULARY_SIZE, dropout_rate=0.0, **sizes)
            return transformers.T5ForConditionalGeneration(config)
        config = create_config(self.architecture, tie_word_embeddings=True)
        return transformers.AutoModelForCausalLM.from_config(config)

    build_unsplit = build_module

    def get_inputs(self, batch):
        decoder_inputs = {"decoder_input_ids": batch["tokens"]} if self.architecture == "t5" else {}
        return super().get_inputs(batch) | decoder_inputs


class StoredConfigClassifier(LanguageModel):
    """The module's first loss sets `problem_type` in the config."""

    def __init__(self):
        self.config = create_config("bert", num_labels=3, pad_token_id=0)

    def build_module(self):
        return transformers.BertForSequenceClassification(self.config)

    build_unsplit = build_module

    def get_inputs(self, batch):
        return super().get_inputs(batch) | {"labels": batch["tokens"][:, 0] % 3}

    def compute_loss(self, output, batch):
        return output.loss


class AudioClassifier(ModuleModel):
    """The library installs this class's hooks for hidden states in the first forward pass."""

    def build_module(self):
        sizes = {"hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2, "intermediate_size": 16}
        convolutions = {
            "conv_dim": (8,),
            "conv_stride": (4,),
            "conv_kernel": (8,),
            "num_conv_pos_embeddings": 4,
        }
        rates = ("hidden_dropout", "activation_dropout", "attention_dropout", "layerdrop", "mask_time_prob")
        config = transformers.Wav2Vec2Config(**sizes, **convolutions, **dict.fromkeys(rates, 0.0))
        return transformers.Wav2Vec2ForSequenceClassification(config)

    build_unsplit = build_module

    def create_example_batch(self):
        return {"audio": np.random.default_rng(0).standard_normal((4, 64), np.float32)}

    def get_inputs(self, batch):
        return batch["audio"]

    def compute_loss(self, output, batch):
        return (output.logits - batch["audio"][:, :2]).square().mean()

    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), 0.1)


class LoadedLanguageModel(LanguageModel):
    def __init__(self, directory):
        super().__init__(architecture="bert")
        self.directory = directory

    def build_module(self):
        return transformers.AutoModelForCausalLM.from_pretrained(self.directory, use_cache=False)


class LoadedClassifier(LoadedLanguageModel):
    def build_module(self):
        model_class = transformers.AutoModelForSequenceClassification
        return model_class.from_pretrained(self.directory, use_kernels=False, use_cache=False, pad_token_id=0)

    def compute_loss(self, output, batch):
        return output.logits.square().mean()


class DynamicRopeModel(LanguageModel):
    """Its rotary embedding recomputes its frequencies for a sequence longer than `max_length`."""

    def __init__(self, max_length):
        self.max_length = max_length

    def build_module(self):
        parameters = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
        config = create_config("llama", tie_word_embeddings=False, rope_parameters=parameters)
        config.max_position_embeddings = self.max_length
        return transformers.AutoModelForCausalLM.from_config(config)

    build_unsplit = build_module
